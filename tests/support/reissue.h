#pragma once

#include <openssl/pem.h>

#include <filesystem>
#include <functional>

#include "runtime/net/certificates.h"
#include "runtime/net/openssl.h"

namespace paceline {

inline Owned<X509, X509_free> ReadCertificate(const std::filesystem::path& path) {
  const Owned<BIO, BIO_free> file(BIO_new_file(path.c_str(), "r"));
  return Owned<X509, X509_free>(PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr));
}

// Edits a certificate in place, and has the authority in the folder `issuer` sign it.
inline void Reissue(const std::filesystem::path& path, const std::filesystem::path& issuer,
                    const std::function<void(X509*)>& edit) {
  const TlsFiles authority = TlsFilesIn(issuer, "ca");
  Owned<BIO, BIO_free> file(BIO_new_file(authority.key.c_str(), "r"));
  const Owned<EVP_PKEY, EVP_PKEY_free> key(
      PEM_read_bio_PrivateKey(file.get(), nullptr, nullptr, nullptr));
  const auto certificate = ReadCertificate(path);
  edit(certificate.get());
  X509_set_issuer_name(certificate.get(),
                       X509_get_subject_name(ReadCertificate(authority.ca).get()));
  RequireOpenSsl(X509_sign(certificate.get(), key.get(), EVP_sha256()) > 0, "sign");
  file.reset(BIO_new_file(path.c_str(), "w"));
  RequireOpenSsl(PEM_write_bio_X509(file.get(), certificate.get()) == 1, "write");
}

}  // namespace paceline
