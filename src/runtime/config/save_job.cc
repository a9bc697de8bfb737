#include <fmt/format.h>
#include <toml++/toml.h>

#include <sstream>

#include "runtime/config/files.h"
#include "runtime/config/job.h"
#include "runtime/config/settings.h"

namespace paceline {
namespace {

namespace fs = std::filesystem;

// Writes keys in the order that a reader wants them, which toml::table does not keep.
class JobWriter {
 public:
  explicit JobWriter(fs::path folder) : folder_(std::move(folder)) {}

  void Heading(std::string_view heading) { text_ << '\n' << heading << '\n'; }

  template <typename T>
  void Put(std::string_view key, T&& value) {
    constexpr auto kPlain = toml::format_flags::allow_unicode_strings;
    const toml::table entry{{key, std::forward<T>(value)}};
    text_ << toml::toml_formatter(entry, kPlain) << '\n';
  }

  void PutIfSet(std::string_view key, const std::string& value) {
    if (!value.empty()) Put(key, value);
  }

  void PutIfSet(std::string_view key, const std::vector<std::string>& values) {
    toml::array list;
    for (const std::string& value : values) list.push_back(value);
    if (!list.empty()) Put(key, list);
  }

  void PutPath(std::string_view key, const fs::path& path) {
    if (path.empty()) return;
    Put(key, RelativeIfBelow(path, folder_).string());
  }

  void PutTls(std::string_view heading, const std::optional<TlsFiles>& files) {
    if (!files) return;
    Heading(heading);
    PutPath("ca", files->ca);
    PutPath("certificate", files->certificate);
    PutPath("key", files->key);
  }

  void PutNode(std::string_view heading, const NodeSpec& node) {
    Heading(heading);
    Put("name", node.name);
    Put("address", node.address);
    PutIfSet("listen", node.listen);
    PutIfSet("http", node.http);
    PutIfSet("zone", node.zone);
    PutPath("data_dir", node.data_dir);
    if (node.spare) Put("spare", true);
  }

  std::string text() const { return text_.str(); }

 private:
  fs::path folder_;
  std::ostringstream text_;
};

void PutEtcd(const Job& job, JobWriter& out) {
  if (job.etcd.endpoints.empty()) return;
  out.Heading("[etcd]");
  if (job.etcd_on_hosts) {
    out.Put("on_hosts", true);
  } else {
    out.PutIfSet("endpoints", job.etcd.endpoints);
  }
  out.PutIfSet("flags", job.etcd_flags);
  out.PutTls("[etcd.tls]", job.etcd.tls);
  for (const EtcdMemberSpec& member : job.etcd_members) {
    out.PutNode("[[etcd.member]]", member);
    out.Put("peer_address", member.peer_address);
    out.PutIfSet("peer_listen", member.peer_listen);
  }
}

}  // namespace

void SaveJob(const Job& job) {
  CheckJob(job);
  JobWriter out(job.file.parent_path());
  out.Put("format", Job::kFormat);
  out.Put("id", job.credentials.job_id);
  out.PutIfSet("former_ids", job.former_ids);
  if (job.secret_file.empty()) {
    out.Put("secret", job.credentials.secret);
  } else {
    WritePrivateFile(job.secret_file, job.credentials.secret + "\n");
    out.PutPath("secret_file", job.secret_file);
  }
  out.Put("trusted_network", job.credentials.trusted_network);
  out.Put("durability", NameOf(job.durability));
  out.Put("mode", FormatMode(job.initial_bound));
  if (job.layout != 0) out.Put("layout", job.layout);
  if (job.next_layout != 0) out.Put("next_layout", job.next_layout);
  out.PutTls("[tls]", job.credentials.tls);
  out.Heading("[settings]");
  for (const auto& [name, value] : ListSettings(job.initial_settings)) out.Put(name, value);
  out.Heading("[resources]");
  out.Put("network_threads", job.resources.network_threads);
  out.Put("compute_threads", job.resources.compute_threads);
  out.Put("memory_mb", static_cast<int64_t>(job.resources.memory_bytes >> 20));
  PutEtcd(job, out);
  for (const NodeSpec& coordinator : job.coordinators) out.PutNode("[[coordinator]]", coordinator);
  for (const ServerSpec& server : job.ServersOfBothLayouts()) {
    out.PutNode(server.layout == job.layout ? "[[server]]" : "[[next_server]]", server);
    if (server.shard) {
      out.Put("shard", *server.shard);
    } else {
      out.Put("spare", true);
    }
  }
  WritePrivateFile(job.file, out.text());
}

}  // namespace paceline
