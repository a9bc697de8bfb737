#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/protocol/coordinator/command_filter.h"
#include "core/protocol/coordinator/group_barrier.h"
#include "core/protocol/coordinator/hearing.h"
#include "core/protocol/coordinator/verdict.h"
#include "core/protocol/host.h"
#include "core/protocol/ledger/ledger.h"

namespace paceline {

// One session, as the active coordinator knows it.
struct Client {
  struct Barrier {
    uint64_t record_ticket = 0;
    Stamp replicas_ticket = 0;
    Time asked_at;
  };

  Peer peer = 0;
  Role role = Role::kWorker;
  pb::ClientBeat beat;  // The latest.
  Time heard;
  Hearing::Span heard_at;            // The same, on the clock of silence.
  Version met_at = 0;                // The ledger's, when it first spoke or spoke again.
  std::optional<Time> seen_sending;  // By another, while it was silent here.
  Time in_pass_since;                // Its first beat that named its present pass.
  Time had_ready_step;               // When it last had one that waited for its round.
  bool hung_up = false;
  bool quit = false;  // It hung up while it was heard, so it was no cut link that ended it.
  bool refused = false;
  std::optional<Time> heard_directly;
  Peer via = 0;    // The standby that passes its messages on, while it hears none from here.
  Time unrelayed;  // When it last had none.
  Time viewed;
  Version bundled_version = 0;  // Of its last view, if that went to its aggregator.
  Clock viewed_horizon = 0;
  Clock viewed_median = 0;
  Clock viewed_upper_median = 0;
  std::map<uint64_t, Barrier> barriers;  // By command.

  Clock named_below = 0;           // Its ready steps below this clock were sent in instalments.
  Clock ready_below = 0;           // Saves a scan from looking at its steps.
  std::optional<Clock> held_from;  // Its first offered step that waits for its group.
  Time held_since;
  uint64_t granted_item = 0;  // See MemoryNeed.

  // What the worker watch has seen of it.
  using Task = std::pair<uint64_t, pb::WorkerBeat::Activity>;  // After so many steps.
  struct Strikes {                                             // Deaths that held up the fleet.
    MemberId last_as = 0;
    std::optional<Time> last_at;
    Duration keep_out{};
  };
  std::optional<Hearing::Span> waited;  // By the others, while they wait for it.
  Clock waited_on_at = 0;
  Task task;
  Duration time_on_task{};     // Less any in which it waited for the job.
  Duration longest_silence{};  // Of late: it fades.
  std::optional<Time> complains_since;
  std::map<uint32_t, Time> silent_since;  // By shard.
  Time complained_anew;                   // When it began to complain, or added a shard.
  Strikes strikes;
  uint32_t lost_retries = 0;  // The most of any batch. It stops rising once they get long enough.

  MemberId judged_as = 0;
  WorkerVerdict verdict;
  bool kept_out = false;
  std::optional<MemberId> named_as_kept_out;  // Its last member, once an event has said so.
  std::optional<pb::Attendance::Presence> presence;

  // Its place in the quorum's waves.
  struct Wave {
    uint64_t released = 0;  // It need not wait after this many steps.
    bool held = false;      // Its step is ready, and it waits for the others'.
    bool at_gate = false;
    uint64_t number = 0;  // Of the wave in which its lap started.
    std::optional<Time> started;
    Duration lap{};  // From a release until its next step was ready.
  } wave;
  bool AwaitsWave() const { return beat.worker().awaits_wave() > wave.released; }
  bool HasYetToHearOfRelease() const { return beat.worker().awaits_wave() > 0 && !AwaitsWave(); }

  // Its part of the roster's tally.
  struct Tally {
    int ready_workers = 0;
    int ready_steps = 0;
    int holding_minimum = 0;  // At the lowest clock, with no step ready.
    int at_horizon = 0;       // In the last clock that the gate allows, or at the gate.
    int at_gate = 0;
    int awaiting_commit = 0;  // Blocked until its own ready steps are saved.
    int awaiting_memory = 0;
    int transferring = 0;
    int staging = 0;
    int held = 0;
    int needs_gate = 0;      // At the gate, and not waiting for a quorum anyway.
    int other_business = 0;  // A join, a leave, a death, an arrival or a command.
    int following = 0;       // Its only business is with a follower's snapshots.

    bool waits() const { return at_gate + awaiting_commit > 0; }
  } tally;
};

// The clients, and what they have asked for that the ledger does not yet hold.
class ClientRoster {
 public:
  using Steps = std::span<const pb::Step* const>;

  ClientRoster(Host& host, const Ledger& ledger, Hearing& hearing);
  ~ClientRoster();
  ClientRoster(const ClientRoster&) = delete;
  ClientRoster& operator=(const ClientRoster&) = delete;

  // Null if the beat is out of date. Throws InvalidArgument for a step that the ledger forbids.
  Client* OnBeat(Sender from, pb::ClientBeat beat, Peer via = 0);
  void OnSeenSending(Peer peer);
  void OnDisconnect(Peer peer);
  // Call at each review of the workers, before it.
  void ExcuseCommonSilence();
  void DropSilent();
  // That member or session would have every round abandoned. It is not heard any more, and so is
  // declared dead and forgotten like a silent one.
  void Refuse(uint64_t source);

  // Readys gathered under an older placement are void.
  void RequireReceiptsFrom(Stamp epoch);
  // Call when the ledger, or a client's death, has changed.
  void Recount();
  void Recount(Client& client);

  std::span<const std::unique_ptr<Client>> all() { return clients_; }
  Client* Find(Peer peer);
  const Client* Find(Peer peer) const;
  // Every live member has one, even if it has not yet spoken to this coordinator.
  Client& Of(const pb::WorkerRecord& worker);
  const Client::Tally& tally() const { return tally_; }
  const Hearing& hearing() const { return hearing_; }
  CommandFilter& screen() { return screen_; }
  const CommandFilter& screen() const { return screen_; }

  // Null unless the client's last beat is from a live member.
  const pb::WorkerRecord* WorkerOf(const Client& client) const;
  // What should become of that live, parked or awaited member in the next round, if anything.
  std::optional<pb::Departure> DepartureOf(const Client& client, MemberId member) const;
  // Whether it is connected, and was heard lately.
  bool IsPresent(const Client& client) const;
  // Since its last beat, less any time in which it could not have been heard.
  Duration Silence(const Client& client) const;
  // The steps that the ledger would admit now, in order.
  Steps OfferedSteps(const Client& client) const;
  // Those of them that are not held back for a group.
  Steps ReadySteps(const Client& client) const;
  bool WaitsAtGate(const Client& client) const;
  // Whether that session is still there, and has yet to see `version`.
  bool HasYetToSee(Peer peer, Version version) const;
  std::optional<pb::Join> JoinOf(const Client& client) const;
  // Whether it would join as one more worker while every trainer has hung up or is unheard. Its
  // steps would be weighed as in their fleet, so it waits until one is back or all are given up.
  bool AwaitsGoneTrainers(const Client& client) const;
  // Its seats and its presence, if the ledger has others.
  std::optional<pb::Arrival> ArrivalOf(const Client& client) const;
  // Whether its beat may be from long ago, and its sender gone. Its commands then wait for another.
  bool MayBeLate(const Client& client) const;
  bool NeedsRound(const Client& client, const pb::Command& command) const;

 private:
  Client& FindOrAdd(Peer peer);
  Duration NoticeableSilence() const;
  const pb::WorkerRecord* RecordOf(const Client& client) const;
  bool IsMember(const Client& client) const;
  // Whether a round has yet to give it up.
  bool IsAwaited(const Client& client) const;
  void Erase(Client& client);
  void Check(Peer from, const pb::ClientBeat& beat) const;
  void TakeStock(Client& client);
  void Retally(Client& client, Client::Tally tally);

  Host& host_;
  const Ledger& ledger_;
  Hearing& hearing_;
  CommandFilter screen_{ledger_};
  // Each round scans them all, which a tree makes several times slower.
  std::vector<std::unique_ptr<Client>> clients_;
  absl::flat_hash_map<Peer, size_t> positions_;
  GroupBarrier groups_;
  Client::Tally tally_;
  Stamp receipts_epoch_ = 0;
};

}  // namespace paceline
