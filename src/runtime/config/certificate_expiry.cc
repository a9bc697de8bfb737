#include "runtime/config/certificate_expiry.h"

#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <ctime>
#include <set>

#include "runtime/config/certify.h"
#include "runtime/net/tls.h"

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

std::vector<CertificateExpiry> ExpiriesOf(const std::string& use, const TlsFiles& files) {
  std::vector<CertificateExpiry> expiries;
  for (const auto& [name, file] :
       {std::pair(use, files.certificate), std::pair(use + "_authority", files.ca)}) {
    if (const auto end = EarliestEnd(file)) {
      expiries.push_back({name, file, std::chrono::sys_seconds(std::chrono::seconds(*end))});
    }
  }
  return expiries;
}

bool IsUsable(const TlsFiles& files) {
  try {
    const TlsContext loaded(files);
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

std::string DescribeNearEnd(std::chrono::sys_seconds end) {
  constexpr std::chrono::days kNotice(30);
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  if (end > now + kNotice) return "";
  return fmt::format("{} on {:%Y-%m-%d}", end < now ? "expired" : "expires",
                     fmt::gmtime(end.time_since_epoch().count()));
}

CertificateWatch::CertificateWatch(const Job& job) {
  const auto add = [&](const std::string& use, const TlsFiles& files) {
    watched_.push_back({use, files, FileWatch(files.All()), ExpiriesOf(use, files)});
  };
  if (job.credentials.tls) add("job", *job.credentials.tls);
  if (job.etcd.tls) add("etcd", *job.etcd.tls);
  if (job.etcd.tls && !job.etcd_members.empty()) add("etcd_member", EtcdMemberTls(job));
}

std::vector<CertificateExpiry> CertificateWatch::Expiries() {
  std::vector<CertificateExpiry> all;
  for (auto& [use, files, watch, expiries] : watched_) {
    if (watch.Changed() && IsUsable(files)) expiries = ExpiriesOf(use, files);
    all.insert(all.end(), expiries.begin(), expiries.end());
  }
  return all;
}

int64_t CertificateWatch::End() {
  const std::vector<CertificateExpiry> all = Expiries();
  if (all.empty()) return 0;
  return std::ranges::min(all, {}, &CertificateExpiry::time).time.time_since_epoch().count();
}

std::vector<std::string> CertificateWatch::Warnings() {
  std::vector<std::string> warnings;
  std::set<std::filesystem::path> named;
  for (const CertificateExpiry& expiry : Expiries()) {
    const std::string end = DescribeNearEnd(expiry.time);
    if (end.empty() || !named.insert(expiry.file).second) continue;
    warnings.push_back(fmt::format("the certificate {} {}", expiry.file.string(), end));
  }
  return warnings;
}

}  // namespace paceline
