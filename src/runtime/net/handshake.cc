#include "runtime/net/handshake.h"

#include <fmt/core.h>

#include <algorithm>
#include <type_traits>

namespace paceline {
namespace {

static_assert(sizeof(Greeting) == 64 && std::has_unique_object_representations_v<Greeting>);

std::string_view TextOf(const Greeting& greeting) {
  return {reinterpret_cast<const char*>(&greeting), sizeof greeting};
}

}  // namespace

Handshake::Handshake(const Identity& self, std::optional<Peer> dialled)
    : self_(self),
      dialled_(dialled),
      ours_{.role = self.role,
            .tls = static_cast<uint8_t>(self.credentials.tls.has_value()),
            .job = HashOf(self.credentials.job_id),
            .peer = self.peer} {
  NewSecret().copy(ours_.token.data(), ours_.token.size());
}

Greeting Handshake::Proof(std::string_view tls_session) const {
  Greeting proof = ours_;
  Signature(dialler(), tls_session).copy(proof.token.data(), proof.token.size());
  return proof;
}

Greeting Handshake::Rejection() const {
  Greeting rejection = ours_;
  rejection.rejected = 1;
  return rejection;
}

void Handshake::CheckHello(const Greeting& theirs) {
  if (theirs.magic != Greeting::kMagic) throw Refused("it is not a Paceline process");
  if (theirs.version != ours_.version) {
    throw Refused(fmt::format("it speaks protocol version {}, and this program version {}",
                              theirs.version, ours_.version));
  }
  if (theirs.job != ours_.job) throw Refused("it belongs to another job");
  if (theirs.tls != ours_.tls) {
    throw Refused(ours_.tls != 0 ? "it does not use TLS, which this job file requires"
                                 : "it requires TLS, which this job file does not set up");
  }
  if (theirs.role > Role::kNode || IsSession(theirs.peer) == (theirs.role == Role::kNode)) {
    throw Refused("it claims an identity that its role does not allow");
  }
  if (dialler() && theirs.peer != dialled_) throw Refused("it is another node of this job");
  theirs_ = theirs;
}

Sender Handshake::CheckProof(const Greeting& proof, std::string_view tls_session) const {
  if (proof.rejected != 0) throw Refused("it does not accept this job file's secret");
  if (!SameSecret({proof.token.data(), proof.token.size()}, Signature(!dialler(), tls_session))) {
    throw Refused("it does not know the job's secret");
  }
  return {theirs_.peer, theirs_.role};
}

std::string Handshake::Signature(bool by_dialler, std::string_view tls_session) const {
  const Greeting& first = dialler() ? ours_ : theirs_;
  const Greeting& second = dialler() ? theirs_ : ours_;
  return Sign(SecretFor(first.role, self_.credentials.secret),
              fmt::format("{}{}{}{}{}", by_dialler ? "dialler" : "listener", TextOf(first),
                          TextOf(second), tls_session, self_.credentials.job_id));
}

}  // namespace paceline
