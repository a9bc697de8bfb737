#include "runtime/etcd/grpc_connection.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <nghttp2/nghttp2.h>
#include <poll.h>

#include <array>
#include <cstring>

namespace paceline {
namespace {

// A flag for compression, and the length.
constexpr size_t kPrefixBytes = 5;

std::string Framed(const std::string& message) {
  const uint32_t size = htonl(message.size());
  std::string prefix(kPrefixBytes, '\0');
  std::memcpy(&prefix[1], &size, sizeof size);
  return prefix + message;
}

std::string TextOf(const uint8_t* bytes, size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

// nghttp2 copies both.
nghttp2_nv Header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

ssize_t Checked(ssize_t result) {
  if (result < 0)
    throw Broken(fmt::format("HTTP/2 failed: {}", nghttp2_strerror(static_cast<int>(result))));
  return result;
}

}  // namespace

GrpcConnection::GrpcConnection(const Endpoint& endpoint, std::string host, const TlsContext* tls,
                               Time deadline)
    : host_(std::move(host)), stream_{Socket::Connect(endpoint)} {
  Await(POLLOUT, deadline);
  stream_.socket.FinishConnect();
  if (tls != nullptr) {
    stream_.tls = std::make_unique<TlsSession>(*tls, stream_.socket, true);
    stream_.tls->ExpectHost(host_);
    while (!stream_.tls->Negotiate()) Await(POLLIN, deadline);
  }
  OpenSession();
}

void GrpcConnection::OpenSession() {
  nghttp2_session_callbacks* callbacks = nullptr;
  Checked(nghttp2_session_callbacks_new(&callbacks));
  const std::shared_ptr<nghttp2_session_callbacks> owner(callbacks, nghttp2_session_callbacks_del);
  nghttp2_session_callbacks_set_on_header_callback(
      callbacks, [](nghttp2_session*, const nghttp2_frame*, const uint8_t* name, size_t name_size,
                    const uint8_t* value, size_t value_size, uint8_t, void* self) {
        static_cast<GrpcConnection*>(self)->headers_[TextOf(name, name_size)] =
            TextOf(value, value_size);
        return 0;
      });
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
      callbacks,
      [](nghttp2_session*, uint8_t, int32_t, const uint8_t* data, size_t size, void* self) {
        static_cast<GrpcConnection*>(self)->received_ += TextOf(data, size);
        return 0;
      });
  nghttp2_session_callbacks_set_on_stream_close_callback(
      callbacks, [](nghttp2_session*, int32_t, uint32_t, void* self) {
        static_cast<GrpcConnection*>(self)->ended_ = true;
        return 0;
      });
  nghttp2_session* session = nullptr;
  Checked(nghttp2_session_client_new(&session, callbacks, this));
  session_.reset(session, nghttp2_session_del);
  Checked(nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, nullptr, 0));
}

GrpcConnection::Reply GrpcConnection::Call(const std::string& method, const std::string& request,
                                           Time deadline) {
  unsent_ = Framed(request);
  const std::array headers = {Header(":method", "POST"),
                              Header(":scheme", stream_.tls ? "https" : "http"),
                              Header(":path", method),
                              Header(":authority", host_),
                              Header("content-type", "application/grpc"),
                              Header("te", "trailers")};
  const nghttp2_data_provider body{.read_callback = [](nghttp2_session*, int32_t, uint8_t* into,
                                                       size_t room, uint32_t* flags,
                                                       nghttp2_data_source*, void* self) {
    std::string& unsent = static_cast<GrpcConnection*>(self)->unsent_;
    const size_t count = unsent.copy(reinterpret_cast<char*>(into), room);
    if (unsent.erase(0, count).empty()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(count);
  }};
  Checked(nghttp2_submit_request(session_.get(), nullptr, headers.data(), headers.size(), &body,
                                 nullptr));
  AwaitReply(deadline);
  if (!headers_.contains("grpc-status")) throw Broken("it gave no gRPC status");
  if (headers_["grpc-status"] != "0") return {false, headers_["grpc-message"]};
  if (received_.size() < kPrefixBytes) throw Broken("its reply is cut short");
  return {true, received_.substr(kPrefixBytes)};
}

GrpcConnection::Reply GrpcConnection::Get(const std::string& path, Time deadline) {
  const std::array headers = {Header(":method", "GET"),
                              Header(":scheme", stream_.tls ? "https" : "http"),
                              Header(":path", path), Header(":authority", host_)};
  Checked(nghttp2_submit_request(session_.get(), nullptr, headers.data(), headers.size(), nullptr,
                                 nullptr));
  AwaitReply(deadline);
  return {headers_[":status"] == "200", received_};
}

void GrpcConnection::AwaitReply(Time deadline) {
  received_.clear();
  headers_.clear();
  ended_ = false;
  while (!ended_) {
    Flush(deadline);
    if (nghttp2_session_want_read(session_.get()) == 0)
      throw Broken("it does not speak gRPC, or is stopping");
    if (!Receive()) Await(POLLIN, deadline);
  }
}

bool GrpcConnection::IsOpen() {
  try {
    while (Receive()) {
    }
    return nghttp2_session_check_request_allowed(session_.get()) != 0;
  } catch (const Error&) {
    return false;
  }
}

void GrpcConnection::Await(short event, Time deadline) const {
  pollfd wanted{.fd = stream_.socket.fd(), .events = event};
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Time::clock::now());
  if (poll(&wanted, 1, static_cast<int>(std::max<int64_t>(left.count(), 0))) == 0)
    throw Broken("no answer in time");
}

void GrpcConnection::Flush(Time deadline) {
  std::string bytes;  // Joined, so that a request is one packet.
  const uint8_t* frame = nullptr;
  while (const size_t size = Checked(nghttp2_session_mem_send(session_.get(), &frame)))
    bytes += TextOf(frame, size);
  for (size_t sent = 0; sent < bytes.size();) {
    iovec rest{&bytes[sent], bytes.size() - sent};
    const size_t count = stream_.Write({&rest, 1});
    if (count == 0) Await(POLLOUT, deadline);
    sent += count;
  }
}

bool GrpcConnection::Receive() {
  std::array<uint8_t, 16 << 10> bytes;
  iovec space{bytes.data(), bytes.size()};
  const size_t count = stream_.Read({&space, 1});
  Checked(nghttp2_session_mem_recv(session_.get(), bytes.data(), count));
  return count > 0;
}

}  // namespace paceline
