#include "core/protocol/replica/request_dispatcher.h"

#include <algorithm>
#include <utility>

#include "core/protocol/ledger/fence.h"
#include "core/protocol/timing/staging.h"

namespace paceline {
namespace {

constexpr Version kVersionsWorthAwaiting = 3;

}  // namespace

RequestDispatcher::RequestDispatcher(const ReplicaConfig& config, ReplicaHost& host,
                                     const Ledger& ledger, const pb::Directive& directive,
                                     StagingArea& staging_area, ServedShard& served,
                                     MemoryAccount& memory, std::function<bool()> caught_up)
    : host_(host),
      ledger_(ledger),
      directive_(directive),
      served_(served),
      caught_up_(std::move(caught_up)),
      pushes_(config, host, ledger, directive, staging_area, served, memory),
      reads_(config, host, served, memory, caught_up_),
      observers_reads_(config, host, served, memory, caught_up_),
      piece_bytes_(config.answer_piece_bytes) {
  reads_.ShareTablesWith(observers_reads_);
}

void RequestDispatcher::OnRequest(Sender from, Message message) {
  const pb::Envelope& envelope = message.envelope;
  if (envelope.stage().release()) return pushes_.OnRelease(from.peer, envelope.stage());
  if (envelope.read_request().end() != pb::ReadRequest::OPEN) {
    // Or it would get a turn later, which nobody ends.
    std::erase_if(parked_, [&](const Request& parked) {
      return parked.from.peer == from.peer && parked.message.envelope.has_read_request() &&
             parked.message.envelope.read_request().id() == envelope.read_request().id();
    });
    observers_reads_.OnEnd(from.peer, envelope.read_request());
    return reads_.OnEnd(from.peer, envelope.read_request());
  }
  if (envelope.has_stage() && !message.payload.empty()) pushes_.OnArrival(envelope.stage());
  Try({from, std::move(message), host_.Now()});
}

void RequestDispatcher::RetryParked() {
  pushes_.OnProgress();
  for (Request& request : std::exchange(parked_, {})) Try(std::move(request));
}

void RequestDispatcher::Tick() {
  const Time expired = host_.Now() - timing::kLongestPark;
  std::erase_if(parked_, [&](const Request& request) { return request.since < expired; });
  pushes_.Tick();
  LimitStandstills();
  observers_reads_.Tick();
  reads_.Tick();
}

// A refusal costs an observer a little time, but fails a worker. So a worker answers only for time
// in which this replica ran, and another worker could be held up. See journal/unheard-time.md.
void RequestDispatcher::LimitStandstills() {
  const Duration passed = host_.Now() - std::exchange(ticked_, host_.Now());
  const bool holds_a_round = ledger_.version() > served_.summary().version;
  if (holds_a_round || reads_.has_waiting())
    observers_reads_.pieces().GiveWayAfter(timing::kStandstillForObserver);
  PiecewiseAnswer& answer = reads_.pieces();
  const std::optional<Peer> reader = answer.reader();
  if (reader && holds_a_round && passed < timing::kReplicaPause && HasWorkerBesides(*reader)) {
    answer.GiveWayAfter(FromSeconds(ledger_.state().settings().stuck_timeout()));
  } else {
    answer.Excuse(passed);
  }
}

bool RequestDispatcher::HasWorkerBesides(Peer session) const {
  const auto is_other = [&](Ledger::Member it) { return ledger_.record(it).session() != session; };
  return std::ranges::any_of(ledger_.live(), is_other) ||
         std::ranges::any_of(ledger_.parked(), is_other) ||
         std::ranges::any_of(ledger_.awaited(), is_other);
}

void RequestDispatcher::Try(Request request) {
  const bool handled = request.message.envelope.has_stage()
                           ? TryStage(request.from, request.message)
                           : TryRead(request.from, request.message);
  if (!handled) parked_.push_back(std::move(request));
}

bool RequestDispatcher::TryStage(Sender from, Message& message) {
  const pb::Stage& stage = message.envelope.stage();
  if (directive_.no_majority()) {
    pushes_.Conclude(from.peer, stage, pb::Receipt::LATER);
    return true;
  }
  if (stage.seen_version() > ledger_.version()) return false;
  if (IsOffHistory(message.envelope.seen(), ledger_.state().terms())) return false;
  pushes_.OnStage(from, std::move(message));
  return true;
}

bool RequestDispatcher::TryRead(Sender from, Message& message) {
  const pb::ReadRequest& request = message.envelope.read_request();
  const Version served = served_.summary().version;
  if (!caught_up_() || request.seen_version() > served + kVersionsWorthAwaiting) {
    served_.Refuse(from.peer, request);
    return true;
  }
  if (request.seen_version() > served) return false;
  if (IsOffHistory(message.envelope.seen(), ledger_.state().terms())) return false;
  if (request.of_observer() && request.answer_bytes() > piece_bytes_) {
    observers_reads_.OnRequest(from.peer, std::move(message));
  } else if (request.answer_bytes() > 0) {
    reads_.OnRequest(from.peer, std::move(message));
  } else {
    served_.Read(from.peer, std::move(message));
  }
  return true;
}

}  // namespace paceline
