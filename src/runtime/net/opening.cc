#include "runtime/net/opening.h"

namespace paceline {
namespace {

// Short, so that a dial into a partition is soon replaced by one that may find it healed.
constexpr Duration kDeliveryTimeout = 1200ms;
constexpr Duration kTimeForProof = 5s;
// In a crowd all handshakes are late. If each were begun again, none would end.
constexpr Duration kLongestHandshake = 60s;

}  // namespace

void Greeter::BeginInTurn(std::function<void()> begin) {
  waiting_.push_back(std::move(begin));
  if (waiting_.size() == 1) thread_.Post([this] { BeginNext(); });
}

void Greeter::BeginNext() {
  const std::function<void()> begin = std::move(waiting_.front());
  waiting_.pop_front();
  if (!waiting_.empty()) thread_.Post([this] { BeginNext(); });
  begin();
}

Opening::Opening(Setup setup, std::optional<Peer> dialled)
    : setup_(std::move(setup)),
      handshake_(setup_.self, dialled),
      deadline_(setup_.thread.context()) {}

void Opening::Dial(Setup setup, Peer node, const Endpoint& endpoint) {
  const auto opening = std::make_shared<Opening>(std::move(setup), node);
  opening->SetDeadline(opening->setup_.time_for_hello);
  opening->endpoint_ = endpoint;
  opening->Run(&Opening::Connect);
}

void Opening::Answer(Setup setup, Socket socket) {
  const auto opening = std::make_shared<Opening>(std::move(setup), std::nullopt);
  opening->stream_.socket = std::move(socket);
  // Before it queues behind other handshakes: that is how a dialler tells busy from deaf.
  opening->Send(opening->handshake_.Hello());
  opening->setup_.thread.Post([opening] { opening->Run(&Opening::Accepted); });
}

void Opening::SetDeadline(Duration patience) {
  deadline_.expires_after(patience);
  deadline_.async_wait([self = shared_from_this(), patience](asio::error_code cancelled) {
    if (!cancelled && !self->finished_) self->OnDeadline(patience);
  });
}

void Opening::OnDeadline(Duration patience) {
  const bool is_own_delay = stream_.socket.HasInput();
  const bool may_stay = greeted_ && !(setup_.place_is_wanted && setup_.place_is_wanted());
  if ((!is_own_delay && !may_stay) || Time::clock::now() - begun_ >= kLongestHandshake)
    return Fail(
        {greeted_ ? "it did not finish the handshake in time" : "it did not answer in time"});
  stream_.socket.SetSilenceTimeout(timing::kLongestStall);  // Its machine must still be there.
  SetDeadline(patience);
}

void Opening::Accepted() {
  SetDeadline(setup_.time_for_hello);
  readiness_.emplace(setup_.thread, stream_.socket);
  AwaitHello();
}

void Opening::Connect() {
  stream_.socket = Socket::Connect(endpoint_);
  stream_.socket.SetDeliveryTimeout(kDeliveryTimeout);
  readiness_.emplace(setup_.thread, stream_.socket);
  readiness_->WhenWritable([self = shared_from_this()] { self->Run(&Opening::Connected); });
}

void Opening::Connected() {
  stream_.socket.FinishConnect();
  if (setup_.on_reached) setup_.on_reached();
  SetDeadline(setup_.time_for_hello);
  Send(handshake_.Hello());
  AwaitHello();
}

void Opening::AwaitHello() {
  const std::optional<Greeting> hello = Receive();
  if (!hello) return RunWhenReadable(&Opening::AwaitHello);
  handshake_.CheckHello(*hello);
  greeted_ = true;
  if (setup_.on_greeted) setup_.on_greeted();
  SetDeadline(kTimeForProof);
  if (setup_.tls == nullptr) return Negotiate();
  handshake_.dialler() ? AwaitTurn() : RunWhenReadable(&Opening::AwaitTurn);
}

void Opening::AwaitTurn() {
  setup_.greeter->BeginInTurn([self = shared_from_this()] { self->Run(&Opening::BeginTls); });
}

void Opening::BeginTls() {
  stream_.tls = std::make_unique<TlsSession>(*setup_.tls, stream_.socket, handshake_.dialler());
  Negotiate();
}

void Opening::Negotiate() {
  if (stream_.tls && !stream_.tls->Negotiate()) return RunWhenReadable(&Opening::Negotiate);
  if (handshake_.dialler()) Send(handshake_.Proof(Fingerprint()));
  AwaitProof();
}

void Opening::AwaitProof() {
  const std::optional<Greeting> proof = Receive();
  if (!proof) return RunWhenReadable(&Opening::AwaitProof);
  Sender sender;
  try {
    sender = handshake_.CheckProof(*proof, Fingerprint());
  } catch (const Refused&) {
    if (!handshake_.dialler()) Send(handshake_.Rejection());
    throw;
  }
  if (!handshake_.dialler()) Send(handshake_.Proof(Fingerprint()));
  // The kernel's timeout would also end a connection whose reader is only slow.
  stream_.socket.RestoreTimeouts();
  Finish();
  setup_.on_open(std::move(stream_), sender);
}

void Opening::Run(Step step) {
  if (finished_) return;
  try {
    (this->*step)();
  } catch (const Refused& error) {
    Fail({error.what(), true});
  } catch (const Broken& error) {
    Fail({error.what()});
  }
}

void Opening::RunWhenReadable(Step step) {
  readiness_->WhenReadable([self = shared_from_this(), step] { self->Run(step); });
}

// A new socket has room for every greeting, so no write is cut short.
void Opening::Send(Greeting greeting) const {
  iovec piece{&greeting, sizeof greeting};
  try {
    stream_.Write({&piece, 1});
  } catch (const Broken&) {
    // The next read fails too, after it has delivered any reason that the peer gave.
  }
}

std::optional<Greeting> Opening::Receive() {
  iovec rest{reinterpret_cast<std::byte*>(&incoming_) + received_, sizeof incoming_ - received_};
  received_ += stream_.Read({&rest, 1});
  if (received_ < sizeof incoming_) return std::nullopt;
  received_ = 0;
  return incoming_;
}

std::string Opening::Fingerprint() const { return stream_.tls ? stream_.tls->Fingerprint() : ""; }

void Opening::Fail(Failure failure) {
  if (finished_) return;
  Finish();
  setup_.on_failure(std::move(failure));
}

void Opening::Finish() {
  finished_ = true;
  deadline_.cancel();
  readiness_.reset();
}

}  // namespace paceline
