#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "core/base/file_watch.h"
#include "runtime/config/job.h"

namespace paceline {

struct CertificateExpiry {
  std::string use;  // "job", "etcd" or "etcd_member", or one of them and "_authority".
  std::filesystem::path file;
  std::chrono::sys_seconds time;  // The earliest in the file, which may hold a chain.
};

// "expires on DATE" or "expired on DATE". Empty while over 30 days are left.
std::string DescribeNearEnd(std::chrono::sys_seconds end);

// Follows the certificates that the job file names and this process can read. A renewal counts once
// it can be used, as it does for connections.
class CertificateWatch {
 public:
  explicit CertificateWatch(const Job& job);

  std::vector<CertificateExpiry> Expiries();
  // The earliest of them, in Unix seconds. 0 without any.
  int64_t End();
  // A sentence for each that has less than 30 days left.
  std::vector<std::string> Warnings();

 private:
  struct Watched {
    std::string use;
    TlsFiles files;
    FileWatch watch;
    std::vector<CertificateExpiry> expiries;
  };

  std::vector<Watched> watched_;
};

}  // namespace paceline
