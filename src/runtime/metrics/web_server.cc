#include "runtime/metrics/web_server.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "runtime/net/stream.h"

namespace paceline {
namespace {

constexpr size_t kMaxRequestBytes = size_t{16} << 10;
constexpr std::string_view kEndOfHeaders = "\r\n\r\n";
constexpr Duration kTimeToRespond = 20s;

// Any other could make a short request cause much work. The library reads `Range` with a regular
// expression, for one, which takes a frame of the stack for each character.
constexpr std::array kKnownHeaders = {
    "Authorization:", "Content-Length:", "Host:", "Origin:", "Sec-Fetch-Site:"};

std::string WithKnownHeaders(const std::string& request) {
  std::string kept;
  for (const auto line : absl::StrSplit(request, '\n')) {
    const auto names = [&](const char* header) { return absl::StartsWithIgnoreCase(line, header); };
    if (kept.empty() || std::ranges::any_of(kKnownHeaders, names)) kept += std::string(line) + '\n';
  }
  return kept + "\r\n";
}

class MemoryStream final : public httplib::Stream {
 public:
  explicit MemoryStream(std::string_view input) : input_(input) {}

  ssize_t read(char* into, size_t size) override {
    const size_t count = input_.copy(into, size);
    input_.remove_prefix(count);
    return static_cast<ssize_t>(count);
  }
  ssize_t write(const char* from, size_t size) override {
    output.append(from, size);
    return static_cast<ssize_t>(size);
  }
  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return INVALID_SOCKET; }

  std::string output;

 private:
  std::string_view input_;
};

}  // namespace

class WebServer::Router : public httplib::Server {
 public:
  std::string Respond(const std::string& request) {
    const std::string known = WithKnownHeaders(request);
    MemoryStream stream(known);
    bool closed = false;
    Process(stream, /*close_connection=*/true, closed, [](httplib::Request&) {});
    return std::move(stream.output);
  }

 private:
  // Later releases of the library also ask for the addresses of both ends.
  template <typename Self = Router, typename... Rest>
  void Process(httplib::Stream& stream, Rest&&... rest) {
    Self& self = *this;
    if constexpr (requires { self.process_request(stream, rest...); }) {
      self.process_request(stream, rest...);
    } else {
      self.process_request(stream, "", 0, "", 0, rest...);
    }
  }
};

// One request and its response. The connection closes when nothing waits on it any more.
class WebServer::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(WebServer& server, Socket socket)
      : server_(server),
        stream_{std::move(socket)},
        readiness_(std::in_place, server.thread_, stream_.socket),
        deadline_(server.thread_.context()) {
    if (server.tls_)
      stream_.tls = std::make_unique<TlsSession>(*server.tls_, stream_.socket, false);
  }

  void Start(Duration patience) {
    SetDeadline(patience);
    Run(&Exchange::Read);
  }

 private:
  using Step = void (Exchange::*)();

  void Read() {
    std::array<char, kMaxRequestBytes> bytes;
    iovec space{bytes.data(), bytes.size() - text_.size()};
    text_.append(bytes.data(), stream_.Read({&space, 1}));
    const size_t end = text_.find(kEndOfHeaders);
    if (end == std::string::npos) {
      if (text_.size() == kMaxRequestBytes) return Finish();
      return readiness_->WhenReadable(Later(&Exchange::Read));
    }
    text_.resize(end + kEndOfHeaders.size());
    SetDeadline(kTimeToRespond);
    const bool slow = text_.substr(text_.find(' ') + 1).starts_with(kSlowPath);
    (slow ? server_.slow_thread_ : server_.thread_).Post([self = shared_from_this()] {
      if (self->finished_) return;
      self->text_ = self->server_.router_->Respond(self->text_);
      self->server_.thread_.Post(self->Later(&Exchange::Write));
    });
  }

  void Write() {
    iovec rest{text_.data() + written_, text_.size() - written_};
    written_ += stream_.Write({&rest, 1});
    if (written_ == text_.size()) return Finish();
    readiness_->WhenWritable(Later(&Exchange::Write));
  }

  std::function<void()> Later(Step step) {
    return [self = shared_from_this(), step] { self->Run(step); };
  }

  void Run(Step step) {
    try {
      if (!finished_) (this->*step)();
    } catch (const Error&) {
      Finish();
    }
  }

  void SetDeadline(Duration patience) {
    deadline_.expires_after(patience);
    deadline_.async_wait([finish = Later(&Exchange::Finish)](asio::error_code cancelled) {
      if (!cancelled) finish();
    });
  }

  void Finish() {
    finished_ = true;
    deadline_.cancel();
    readiness_.reset();
    stream_.socket.Shutdown();
    server_.listener_->Settled();
  }

  WebServer& server_;
  Stream stream_;
  std::optional<Readiness> readiness_;
  asio::steady_timer deadline_;
  std::string text_;  // The request, and then the response.
  size_t written_ = 0;
  std::atomic<bool> finished_ = false;
};

WebServer::WebServer(const Address& address, const Credentials& credentials,
                     const std::function<void(httplib::Server&)>& add_routes)
    : router_(std::make_unique<Router>()) {
  CheckMayListen(address, credentials);
  if (UsesHttps(address, credentials)) {
    // Browsers have no certificate.
    tls_ = std::make_unique<TlsContext>(credentials.tls.value(), TlsContext::Peers::kAnyone);
  }
  add_routes(*router_);
  const auto on_accept = [this](Socket socket, const Endpoint& /*from*/, Duration patience) {
    std::make_shared<Exchange>(*this, std::move(socket))->Start(patience);
  };
  // The node's own listener reports a lack of open files.
  listener_.emplace(thread_, address, Listener::Handlers{on_accept, [](const std::string&) {}});
  thread_.Start("http");
  slow_thread_.Start("http-slow");
}

WebServer::~WebServer() {
  thread_.Stop();
  slow_thread_.Stop();
}

bool UsesHttps(const Address& address, const Credentials& credentials) {
  return credentials.tls && !IsLoopback(address.host);
}

}  // namespace paceline
