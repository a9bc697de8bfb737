#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "job/job.h"

namespace paceline {

struct CertificateExpiry {
  std::string use;  // "job", "job_authority", "etcd" or "etcd_authority".
  std::filesystem::path file;
  std::chrono::sys_seconds time;  // The earliest in the file, which may hold a chain.
};

// Of those that the job file names and this process can read.
std::vector<CertificateExpiry> CertificateExpiries(const Job& job);

}  // namespace paceline
