#include "job/certificate_expiry.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <ctime>

#include "net/openssl.h"

namespace paceline {
namespace {

std::optional<time_t> EarliestEnd(const std::filesystem::path& path) {
  const OpenSslUse use;
  std::optional<time_t> earliest;
  const Owned<BIO, BIO_free> file(BIO_new_file(path.c_str(), "r"));
  while (file) {
    const Owned<X509, X509_free> next(PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr));
    std::tm end{};
    if (!next || ASN1_TIME_to_tm(X509_get0_notAfter(next.get()), &end) != 1) break;
    earliest = std::min(timegm(&end), earliest.value_or(timegm(&end)));
  }
  ERR_clear_error();  // The file's end counts as one.
  return earliest;
}

}  // namespace

std::vector<CertificateExpiry> CertificateExpiries(const Job& job) {
  std::vector<CertificateExpiry> expiries;
  const auto add = [&](const std::string& use, const std::filesystem::path& file) {
    if (const auto end = EarliestEnd(file)) {
      expiries.push_back({use, file, std::chrono::sys_seconds(std::chrono::seconds(*end))});
    }
  };
  for (const auto& [use, files] :
       {std::pair("job", job.credentials.tls), std::pair("etcd", job.etcd.tls)}) {
    if (!files) continue;
    add(use, files->certificate);
    add(std::string(use) + "_authority", files->ca);
  }
  return expiries;
}

}  // namespace paceline
