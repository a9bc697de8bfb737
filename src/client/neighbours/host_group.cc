#include "client/neighbours/host_group.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>

namespace paceline {
namespace {

constexpr int kFormat = 1;
constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr size_t kStewardThreads = 12;
constexpr Duration kRetry = 100ms;

// Anybody can bind or dial an abstract socket.
bool IsSameUser(const Descriptor& socket) {
  ucred other{};
  socklen_t size = sizeof other;
  return getsockopt(socket.fd(), SOL_SOCKET, SO_PEERCRED, &other, &size) == 0 &&
         other.uid == geteuid();
}

}  // namespace

HostGroup::Link::Link(IoThread& thread, std::shared_ptr<Channel> opened)
    : channel(std::move(opened)), readiness(thread, channel->fd()) {}

HostGroup::HostGroup(std::string_view job_id, std::string_view name, Peer self,
                     WithSession with_session)
    : address_(
          fmt::format("paceline-{}-{}-{:016x}", kFormat, geteuid(), HashOf(name, HashOf(job_id)))),
      self_(self),
      with_session_(std::move(with_session)) {}

void HostGroup::Start() {
  thread_->Post([this] { FindSteward(); });
  thread_->Start("pl-neighbours");
}

void HostGroup::Stop() {
  if (!thread_) return;
  thread_->Stop();
  pool_.reset();
  // The session may still hold what a steward has borrowed, but will not read it again.
  for (const Link& link : links_) {
    if (listener_) shutdown(link.channel->fd(), SHUT_RDWR);
  }
  arrivals_.reset();
  listener_ = Descriptor();
  links_.clear();
  {
    const std::scoped_lock lock(mutex_);
    channels_.clear();
  }
  thread_.reset();
}

void HostGroup::FindSteward() {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::ranges::copy(address_, &address.sun_path[1]);
  const auto* name = reinterpret_cast<const sockaddr*>(&address);
  const socklen_t size = offsetof(sockaddr_un, sun_path) + 1 + address_.size();
  Descriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | kSocketFlags, 0));
  if (bind(socket.fd(), name, size) == 0 && listen(socket.fd(), SOMAXCONN) == 0) {
    listener_ = std::move(socket);
    arrivals_.emplace(*thread_, listener_.fd());
    pool_.emplace("pl-steward", kStewardThreads);
    with_session_([&](Session& session) { session.neighbour().OnSteward(self_); });
    return Accept();
  }
  if (::connect(socket.fd(), name, size) == 0 && Open(std::move(socket))) return;
  thread_->After(kRetry, [this] { FindSteward(); });
}

void HostGroup::Accept() {
  while (Descriptor socket{accept4(listener_.fd(), nullptr, nullptr, kSocketFlags)}) {
    Open(std::move(socket));
  }
  if (errno != EAGAIN) return thread_->After(kRetry, [this] { Accept(); });
  arrivals_->WhenReadable([this] { Accept(); });
}

bool HostGroup::Open(Descriptor socket) {
  if (!IsSameUser(socket)) return false;
  links_.emplace_front(*thread_, std::make_shared<Channel>(std::move(socket), self_, arena_));
  Serve(links_.begin());
  return true;
}

void HostGroup::Serve(std::list<Link>::iterator link) {
  const std::shared_ptr<Channel> channel = link->channel;
  try {
    while (true) {
      const bool stranger = channel->neighbour() == 0;
      std::optional<Message> message = channel->Receive();
      if (stranger && channel->neighbour() != 0) Greet(channel);
      if (!message) return link->readiness.WhenReadable([this, link] { Serve(link); });
      Deliver(channel->neighbour(), *std::move(message));
    }
  } catch (const Error&) {
    links_.erase(link);
  }
  if (const Peer gone = channel->neighbour(); gone != 0) {
    with_session_([&](Session& session) { session.OnDisconnect(gone); });
    const std::scoped_lock lock(mutex_);
    channels_.erase(gone);
  }
  if (!listener_) thread_->After(kRetry, [this] { FindSteward(); });
}

void HostGroup::Greet(const std::shared_ptr<Channel>& channel) {
  {
    const std::scoped_lock lock(mutex_);
    channels_[channel->neighbour()] = channel;
  }
  if (listener_) return;
  with_session_([&](Session& session) { session.neighbour().OnSteward(channel->neighbour()); });
}

void HostGroup::Deliver(Peer from, Message message) {
  try {
    with_session_([&](Session& session) { session.OnMessage({from}, std::move(message)); });
  } catch (const InvalidArgument&) {
    return;  // Its sender goes alone. The link must stay, for the sake of what is lent over it.
  }
}

void HostGroup::Send(Peer to, Message message) {
  if (to == self_) {
    return thread_->Post([this, message = std::move(message)] { Deliver(self_, message); });
  }
  const std::scoped_lock lock(mutex_);
  const auto channel = channels_.find(to);
  if (channel != channels_.end()) channel->second->Send(std::move(message));
}

std::optional<ArenaPlace> HostGroup::PlaceOf(const void* address) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [peer, channel] : channels_) {
    if (auto place = channel->neighbours_arena().PlaceOf(address)) return place;
  }
  return arena_->view().PlaceOf(address);
}

void HostGroup::Run(std::function<void()> work, std::function<void()> done) {
  pool_->Post([this, work = std::move(work), done = std::move(done)] {
    work();
    with_session_([&](Session&) { done(); });
  });
}

void HostGroup::Schedule(Duration delay, std::function<void()> event) {
  thread_->After(delay,
                 [this, event = std::move(event)] { with_session_([&](Session&) { event(); }); });
}

}  // namespace paceline
