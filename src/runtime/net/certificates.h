#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <filesystem>
#include <string>
#include <vector>

#include "runtime/net/credentials.h"
#include "runtime/net/openssl.h"

namespace paceline {

// What a peer may send of its chain. The nodes' certificate names every host of the job.
constexpr long kMaxCertificateBytes = 256 << 10;

// A certificate authority kept in a folder, as ca.pem and ca.key. Only the owner can read a key.
//
// etcd gives full access to any certificate of its authority, so it must have one of its own.
class Authority {
 public:
  // Makes the folder and the authority, unless they exist.
  explicit Authority(std::filesystem::path folder);

  // Makes a new one, so that no earlier certificate is accepted. The old files end in .former,
  // or in .former-2 and so on.
  void Replace() const;

  // Each writes NAME.pem and NAME.key. A server's certificate also serves as a client's, and names
  // the host names and IP addresses that it answers at.
  TlsFiles IssueClient(const std::string& name) const { return IssueClient(name, folder_); }
  TlsFiles IssueServer(const std::string& name, const std::vector<std::string>& hosts) const;
  // etcd takes a client's common name for its user.
  TlsFiles IssueUser(const std::string& name, const std::string& common_name) const;
  // Writes to another folder, with a copy of ca.pem.
  TlsFiles IssueClient(const std::string& name, const std::filesystem::path& folder) const;

 private:
  std::filesystem::path folder_;
};

using PrivateKey = Owned<EVP_PKEY, EVP_PKEY_free>;
// Refuses an encrypted key, for which OpenSSL would prompt on the terminal.
PrivateKey ReadPrivateKey(const std::filesystem::path& path);

// Why those authorities do not vouch for the certificate; empty if they do.
std::string FlawOf(X509* certificate, STACK_OF(X509) * intermediates, X509_STORE* authorities);

// Whether the folder has an authority that can sign.
bool HoldsAuthority(const std::filesystem::path& folder);
// Where the authority in `folder` puts the files for `name`.
TlsFiles TlsFilesIn(const std::filesystem::path& folder, const std::string& name);

}  // namespace paceline
