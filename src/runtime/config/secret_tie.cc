#include "runtime/config/secret_tie.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "runtime/config/certify.h"
#include "runtime/config/files.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTieFile = "secret.v1";

std::string TieOf(const Job& job) {
  return absl::BytesToHexString(Sign(job.credentials.secret, "authority")) + "\n";
}

}  // namespace

Authority AuthorityForSecret(const Job& job, const fs::path& folder) {
  Authority authority(folder);
  if (job.IsLocal()) return authority;  // It gives no folder to a host.
  const fs::path tie = folder / kTieFile;
  if (exists(tie) && ReadFile(tie) != TieOf(job)) authority.Replace();
  WritePrivateFile(tie, TieOf(job));
  return authority;
}

std::vector<fs::path> SecretTies(const Job& job) {
  std::vector<fs::path> ties;
  const auto add = [&](const std::optional<TlsFiles>& used, const char* name, const char* holder) {
    const fs::path folder = job.file.parent_path() / name;
    const bool is_used = used && used->certificate == TlsFilesIn(folder, holder).certificate;
    if (is_used && exists(folder / kTieFile)) ties.push_back(folder / kTieFile);
  };
  add(job.credentials.tls, kTlsFolder, "node");
  add(job.etcd.tls, kEtcdTlsFolder, "client");
  return ties;
}

void UntieIfKeptElsewhere(const fs::path& folder) {
  if (!HoldsAuthority(folder)) remove(folder / kTieFile);
}

bool HasUntiedAuthority(const Job& job) {
  const fs::path folder = job.file.parent_path() / kEtcdTlsFolder;
  return !job.IsLocal() && HoldsAuthority(folder) && !exists(folder / kTieFile) && job.etcd.tls &&
         job.etcd.tls->certificate == TlsFilesIn(folder, "client").certificate;
}

void RequireCertificatesOfSecret(const Job& job) {
  for (const fs::path& tie : SecretTies(job)) {
    if (ReadFile(tie) == TieOf(job)) continue;
    throw InvalidArgument(fmt::format(
        "the secret has been replaced, but {} still accepts whoever had the old one. Run `paceline "
        "certs` in the job's own folder, and then hand out new folders",
        tie.parent_path().string()));
  }
}

}  // namespace paceline
