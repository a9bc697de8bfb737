#include "core/protocol/coordinator/verdict.h"

#include <gmock/gmock.h>

#include <functional>

#include "core/protocol/ledger/settings.h"

namespace paceline {
namespace {

using Beat = pb::WorkerBeat;

// A worker amid a step that would be redone. The others wait, and steps take 50 ms.
struct Case {
  Case() {
    state.set_started(true);
    *state.mutable_settings() = DefaultSettings();
    record.set_state(pb::WorkerRecord::LIVE);
    record.set_has_pushed(true);
    worker.set_activity(Beat::IN_STEP);
    worker.set_step_kind(Beat::REDONE);
  }

  pb::LedgerState state;
  pb::WorkerRecord record;
  pb::ClientBeat beat;
  Beat& worker = *beat.mutable_worker();
  WorkerEvidence it{.state = state,
                    .record = record,
                    .beat = beat,
                    .cycle = 50ms,
                    .stuck_after = 10s,
                    .waited = 1ms};
};

using Trait = std::function<void(Case&)>;

template <typename Field, typename Value>
Trait With(Field WorkerEvidence::*field, Value value) {
  return [=](Case& one) { one.it.*field = value; };
}
Trait Is(bool WorkerEvidence::*field) { return With(field, true); }
Trait Is(Beat::Activity activity) {
  return [=](Case& one) { one.worker.set_activity(activity); };
}
Trait Is(Beat::StepKind kind) {
  return [=](Case& one) { one.worker.set_step_kind(kind); };
}
Trait Usually(Duration cycle) {
  return [=](Case& one) { one.worker.set_usual_seconds(static_cast<float>(ToSeconds(cycle))); };
}
void OpensLoop(Case& one) { one.worker.set_opens_loop(true); }
void Unawaited(Case& one) { one.it.waited.reset(); }
void Starting(Case& one) { one.record.set_has_pushed(false); }
void HasPushedItsFirst(Case& one) {
  one.worker.mutable_totals()->set_steps(1);
  one.worker.set_wanted_clock(1);
}
void Parked(Case& one) { one.record.set_state(pb::WorkerRecord::PARKED); }
void Complains(Case& one) { one.it.complaint = "it cannot reach a"; }
void Uploads(Case& one) {
  one.beat.set_transferring(true);
  one.worker.set_staging(true);
}
void RaisedSilentTimeout(Case& one) { one.state.mutable_settings()->set_silent_timeout(60); }
void RaisedStuckTimeout(Case& one) {
  one.state.mutable_settings()->set_stuck_timeout(30);
  one.it.stuck_after = 30s;
}

// What it suffers from, and the verdict that ends it.
struct Row {
  const char* name;
  std::vector<Trait> traits;
  Duration borne;
  const char* verdict;
};

std::string After(Duration time, bool silent, const Row& row) {
  Case one;
  (silent ? one.it.silence : one.it.time_on_task) = time;
  if (!silent) one.it.waited = time;
  for (const Trait& trait : row.traits) trait(one);
  const WorkerVerdict verdict = Judge(one.it);
  return verdict.death.empty() && verdict.parks ? "parked" : verdict.death;
}

void Check(bool silent, const std::vector<Row>& rows) {
  for (const Row& row : rows) {
    EXPECT_EQ(After(row.borne, silent, row), "") << row.name;
    EXPECT_EQ(After(row.borne + 1ms, silent, row), row.verdict) << row.name;
  }
}

using E = WorkerEvidence;

TEST(Verdict, OnSilence) {
  const Trait full_links = With(&E::round_trip, 30ms);
  const Trait lockstep = Is(&E::lockstep);
  const Trait again = Is(&E::has_lapsed);
  Check(
      true,
      {
          {"under a bound", {}, 1s, "silent for 1.0 s"},
          {"again", {again}, 500ms, "silent for 0.5 s"},
          {"unawaited", {Unawaited, again}, 10s, "silent for 10.0 s"},
          {"before a newcomer", {Unawaited, Is(&E::holds_newcomer)}, 1s, "silent for 1.0 s"},
          {"parked", {Unawaited, Parked, Is(Beat::PAUSED)}, 10s, "silent for 10.0 s"},
          {"in lockstep", {lockstep, again}, 10s, "silent for 10.0 s"},
          {"in lockstep, unconnected",
           {lockstep, With(&E::connected, false)},
           1s,
           "silent for 1.0 s"},
          {"in lockstep, as set", {lockstep, RaisedSilentTimeout}, 60s, "silent for 60.0 s"},
          {"killed", {lockstep, Is(&E::quit), With(&E::allowance, 2s)}, 500ms, "silent for 0.5 s"},
          {"killed, unawaited", {Unawaited, Is(&E::quit)}, 500ms, "silent for 0.5 s"},
          {"in an overload", {With(&E::allowance, 2s)}, 3s, "silent for 3.0 s"},
          {"again in an overload", {again, With(&E::allowance, 2s)}, 2500ms, "silent for 2.5 s"},
          {"on full links", {full_links}, 1s, "silent for 1.0 s"},
          {"again on full links", {again, full_links}, 800ms, "silent for 0.8 s"},
          {"uploading on full links", {full_links, Uploads}, 1600ms, "silent for 1.6 s"},
          {"seen sending", {Is(&E::seen_sending)}, 5500ms, "silent for 5.5 s"},
          {"in a large fleet", {With(&E::live_workers, 3000U)}, 3s, "silent for 3.0 s"},
      });
}

TEST(Verdict, OnAStep) {
  const char* stuck = "others waited 10.0 s for one step";
  Check(false,
        {
            {"redone", {}, 1s, "its step had taken 1.0 s, and others waited"},
            {"again", {Is(&E::has_lapsed)}, 500ms, "its step had taken 0.5 s, and others waited"},
            {"in a slow fleet",
             {With(&E::cycle, 1s)},
             6s,
             "its step had taken 6.0 s, and others waited"},
            {"of a laggard", {Usually(1s)}, 3s, "its step had taken 3.0 s, and others waited"},
            {"of a very slow one",
             {Usually(8s)},
             24s,
             "its step had taken 24.0 s, and others waited"},
            {"of one in lockstep",
             {Usually(8s), Is(&E::lockstep)},
             24s,
             "others waited 24.0 s for one step"},
            {"a loop's first", {OpensLoop}, 2s, "its step had taken 2.0 s, and others waited"},
            {"lost", {Is(Beat::SKIPPABLE)}, 2s, "its step had taken 2.0 s, and others waited"},
            {"first", {Is(Beat::SKIPPABLE), Starting}, 120s, "others waited 120.0 s for one step"},
            {"first, and on its way",
             {Is(Beat::SKIPPABLE), Starting, HasPushedItsFirst},
             120s,
             "others waited 120.0 s for one step"},
            {"without catch-up", {Is(Beat::EVERY_CLOCK)}, 10s, stuck},
            {"in lockstep", {Is(&E::lockstep)}, 10s, stuck},
            {"at an unknown pace", {With(&E::cycle, 0s)}, 10s, stuck},
            {"as set", {RaisedStuckTimeout}, 30s, "others waited 30.0 s for one step"},
            {"retried", {Is(Beat::RETRY)}, 40s, "others waited 40.0 s for try 2 of one batch"},
            {"retried again",
             {Is(Beat::RETRY), With(&E::lost_retries, 1U)},
             160s,
             "others waited 160.0 s for try 3 of one batch"},
            {"unawaited", {Unawaited}, 1h, ""},
            {"in an outage", {Is(&E::servers_at_fault)}, 1h, ""},
            {"complaining", {Complains}, 10s, "it cannot reach a"},
            {"cut off", {Complains, Is(&E::cut_off)}, 0s, "it cannot reach a"},
            {"cut off in lockstep",
             {Complains, Is(&E::cut_off), Is(&E::lockstep)},
             10s,
             "it cannot reach a"},
        });
}

TEST(Verdict, OnIdling) {
  const Trait between = Is(Beat::BETWEEN_STEPS);
  Check(false,
        {
            {"between steps", {between}, 200ms, "parked"},
            {"in a slow fleet", {between, With(&E::cycle, 1s)}, 4s, "parked"},
            {"without catch-up", {between, Is(Beat::EVERY_CLOCK)}, 2s, "parked"},
            {"in lockstep", {between, Is(&E::lockstep)}, 10s, "others waited 10.0 s for one step"},
            {"unawaited", {between, Unawaited}, 1h, ""},
            {"paused with all others", {Is(Beat::PAUSED), Is(&E::lockstep)}, 120s, "parked"},
        });
  for (const Row& row : std::vector<Row>{
           {"paused", {Is(Beat::PAUSED), Unawaited}},
           {"paused alone", {Is(Beat::PAUSED), Is(&E::lockstep), Is(&E::others_go_on)}},
           {"stopped", {Is(Beat::STOPPED), Is(&E::lockstep)}},
           {"out of items", {Is(Beat::OUT_OF_ITEMS)}},
           {"as the others close", {between, Is(&E::lockstep), Is(&E::others_close)}},
       }) {
    EXPECT_EQ(After(0s, false, row), "parked") << row.name;
  }
}

}  // namespace
}  // namespace paceline
