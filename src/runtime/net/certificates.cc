#include "runtime/net/certificates.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include <absl/cleanup/cleanup.h>
#include <asio/ip/address.hpp>

namespace paceline {
namespace {

namespace fs = std::filesystem;
using Certificate = Owned<X509, X509_free>;
using File = Owned<BIO, BIO_free>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr int kValidDays = 3650;
// A certificate fails with its authority, so renewal needs an authority that outlasts it.
constexpr int kAuthorityValidDays = 10 * kValidDays;
constexpr const char* kAuthority = "ca";
constexpr size_t kMaxHostNameBytes = kMaxCertificateBytes - (4 << 10);

struct Holder {
  PrivateKey key;
  Certificate certificate;
};

// Signed by `issuer`, or by itself if there is none.
Holder NewHolder(const std::string& name, const Extensions& extensions, const Holder* issuer,
                 const std::string& common_name = "") {
  Holder holder{PrivateKey(EVP_EC_gen("P-256")), Certificate(X509_new())};
  RequireOpenSsl(holder.key && holder.certificate, "make a key");
  if (issuer == nullptr) issuer = &holder;
  X509* certificate = holder.certificate.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), RandomId());
  // Valid since yesterday, for machines whose clocks are behind.
  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate),
                   issuer == &holder ? kAuthorityValidDays : kValidDays, 0, nullptr);
  X509_set_pubkey(certificate, holder.key.get());
  const auto add_to_subject = [&](int kind, const std::string& text) {
    X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), kind, MBSTRING_UTF8,
                               reinterpret_cast<const uint8_t*>(text.c_str()), -1, -1, 0);
  };
  add_to_subject(NID_organizationName, name);
  if (!common_name.empty()) add_to_subject(NID_commonName, common_name);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get()));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
    RequireOpenSsl(extension && X509_add_ext(certificate, extension.get(), -1) == 1,
                   fmt::format("put '{}' in a certificate", value));
  }
  RequireOpenSsl(X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0, "sign a certificate");
  return holder;
}

Holder NewAuthority() {
  return NewHolder(fmt::format("Paceline authority {:016x}", RandomId()),
                   {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                    {NID_key_usage, "critical,keyCertSign"},
                    {NID_subject_key_identifier, "hash"}},
                   nullptr);
}

void WritePem(const fs::path& path, mode_t mode, const std::function<int(BIO*)>& write) {
  fs::remove(path);
  const int fd = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  const File file(fd < 0 ? nullptr : BIO_new_fd(fd, BIO_CLOSE));
  const int folder = open(absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC);
  const absl::Cleanup close_folder = [&] { close(folder); };
  if (!file || write(file.get()) != 1 || fsync(fd) != 0 || fsync(folder) != 0) {
    throw Error(
        fmt::format("cannot write {}: {}", path.string(), std::generic_category().message(errno)));
  }
}

void Save(const Holder& holder, const TlsFiles& files) {
  WritePem(files.key, 0600, [&](BIO* file) {
    return PEM_write_bio_PrivateKey(file, holder.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  WritePem(files.certificate, 0644,
           [&](BIO* file) { return PEM_write_bio_X509(file, holder.certificate.get()); });
}

// While the authority is being changed, its file holds several.
Holder ReadAuthority(const TlsFiles& own) {
  PrivateKey key = ReadPrivateKey(own.key);
  const File file(BIO_new_file(own.certificate.c_str(), "r"));
  RequireOpenSsl(file != nullptr, "read " + own.certificate.string());
  while (Certificate certificate{PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr)}) {
    if (X509_check_private_key(certificate.get(), key.get()) != 1) continue;
    ERR_clear_error();
    return {std::move(key), std::move(certificate)};
  }
  ERR_clear_error();
  throw InvalidArgument(fmt::format("{} is not the key of any certificate in {}", own.key.string(),
                                    own.certificate.string()));
}

void RequireAccepted(X509* certificate, const fs::path& authorities) {
  const Owned<X509_STORE, X509_STORE_free> store(X509_STORE_new());
  RequireOpenSsl(store && X509_STORE_load_file(store.get(), authorities.c_str()) == 1,
                 "read " + authorities.string());
  if (const std::string flaw = FlawOf(certificate, nullptr, store.get()); !flaw.empty()) {
    throw InvalidArgument(fmt::format("nobody would accept a certificate that {} signs: {}",
                                      authorities.string(), flaw));
  }
}

TlsFiles Issue(const fs::path& from, const fs::path& to, const std::string& name,
               Extensions extensions, const std::string& common_name = "") {
  if (name == kAuthority || name.find('/') != std::string::npos) {
    throw InvalidArgument(fmt::format("a certificate cannot be named '{}'", name));
  }
  const TlsFiles own = TlsFilesIn(from, kAuthority);
  const Holder authority = ReadAuthority(own);
  extensions.insert(extensions.end(), {{NID_basic_constraints, "critical,CA:FALSE"},
                                       {NID_key_usage, "critical,digitalSignature"},
                                       {NID_authority_key_identifier, "keyid"}});
  const Holder holder = NewHolder(name, extensions, &authority, common_name);
  RequireAccepted(holder.certificate.get(), own.ca);
  TlsFiles files = TlsFilesIn(to, name);
  if (!fs::equivalent(from, to)) fs::copy(own.ca, files.ca, fs::copy_options::overwrite_existing);
  Save(holder, files);
  return files;
}

}  // namespace

Authority::Authority(fs::path folder) : folder_(std::move(folder)) {
  const TlsFiles own = TlsFilesIn(folder_, kAuthority);
  if (fs::exists(own.certificate)) return;
  fs::create_directories(folder_);
  Save(NewAuthority(), own);
}

void Authority::Replace() const {
  const TlsFiles own = TlsFilesIn(folder_, kAuthority);
  std::string suffix = ".former";
  for (int nth = 2; fs::exists(own.key.string() + suffix); ++nth)
    suffix = ".former-" + std::to_string(nth);
  for (const fs::path& file : {own.certificate, own.key})
    fs::copy(file, file.string() + suffix, fs::copy_options::overwrite_existing);
  Save(NewAuthority(), own);
}

TlsFiles Authority::IssueClient(const std::string& name, const fs::path& folder) const {
  return Issue(folder_, folder, name, {{NID_ext_key_usage, "clientAuth"}});
}

TlsFiles Authority::IssueUser(const std::string& name, const std::string& common_name) const {
  return Issue(folder_, folder_, name, {{NID_ext_key_usage, "clientAuth"}}, common_name);
}

TlsFiles Authority::IssueServer(const std::string& name,
                                const std::vector<std::string>& hosts) const {
  const std::string names = absl::StrJoin(hosts, ",", [](std::string* out, const auto& host) {
    if (host.find(',') != std::string::npos) throw InvalidArgument("'" + host + "' is not a host");
    asio::error_code not_numeric;
    asio::ip::make_address(host, not_numeric);
    // A client drops a name's final dot before it compares.
    absl::StrAppend(out, not_numeric ? "DNS:" : "IP:", absl::StripSuffix(host, "."));
  });
  if (names.size() > kMaxHostNameBytes) {
    throw InvalidArgument(
        fmt::format("the names of {} hosts take {} bytes, and a certificate holds {}: use shorter "
                    "names, or addresses",
                    hosts.size(), names.size(), kMaxHostNameBytes));
  }
  return Issue(folder_, folder_, name,
               {{NID_ext_key_usage, "serverAuth,clientAuth"}, {NID_subject_alt_name, names}});
}

PrivateKey ReadPrivateKey(const fs::path& path) {
  const auto refuse_passphrase = [](char*, int, int, void* encrypted) {
    *static_cast<bool*>(encrypted) = true;
    return -1;
  };
  bool encrypted = false;
  const File file(BIO_new_file(path.c_str(), "r"));
  PrivateKey key(file ? PEM_read_bio_PrivateKey(file.get(), nullptr, refuse_passphrase, &encrypted)
                      : nullptr);
  if (encrypted) {
    ERR_clear_error();
    throw Error(path.string() + " is encrypted: `openssl pkey` writes it without a passphrase");
  }
  RequireOpenSsl(key != nullptr, "read " + path.string());
  return key;
}

std::string FlawOf(X509* certificate, STACK_OF(X509) * intermediates, X509_STORE* authorities) {
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
  RequireOpenSsl(
      check && X509_STORE_CTX_init(check.get(), authorities, certificate, intermediates) == 1,
      "check a certificate");
  if (X509_verify_cert(check.get()) == 1) return "";
  ERR_clear_error();
  const int verdict = X509_STORE_CTX_get_error(check.get());
  // That passes by itself, and may be no more than a clock that is behind.
  return verdict == X509_V_ERR_CERT_NOT_YET_VALID ? "" : X509_verify_cert_error_string(verdict);
}

bool HoldsAuthority(const fs::path& folder) {
  const TlsFiles own = TlsFilesIn(folder, kAuthority);
  return fs::exists(own.certificate) && fs::exists(own.key);
}

TlsFiles TlsFilesIn(const fs::path& folder, const std::string& name) {
  return {folder / "ca.pem", folder / (name + ".pem"), folder / (name + ".key")};
}

}  // namespace paceline
