#include "core/protocol/ledger/meetings.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "ledger/rounds.h"

namespace paceline {
namespace {

using Seat = pb::Seat;
using testing::HasSubstr;

class Meetings : public LedgerTest {
 protected:
  // In the next round. A worker makes one change a round.
  pb::Attendance& Change(const std::string& name) {
    pb::Arrival& arrival = *next_.add_arrivals();
    arrival.set_worker(name);
    arrival.set_session(Worker(name).session());
    return *arrival.mutable_attendance() = Worker(name).attendance();
  }

  Seat& Wait(const std::string& name, uint64_t number, const std::string& barrier = "b") {
    auto& seats = *Change(name).mutable_seats();
    const auto taken = std::ranges::find(seats, barrier, &Seat::barrier);
    Seat& seat = taken == seats.end() ? *seats.Add() : *taken;
    seat.Clear();
    seat.set_barrier(barrier);
    seat.set_number(number);
    seat.set_turn(++turns_);
    seat.set_waits(true);
    seat.set_takes_clock(true);
    return seat;
  }

  void Answer(const std::string& name) {
    Change(name).mutable_seats(0)->set_ready_as(Worker(name).member());
  }

  Seat::Stage StageOf(const std::string& name, const std::string& barrier = "b") const {
    return FindSeat(Worker(name).attendance(), barrier)->stage();
  }

 private:
  uint64_t turns_ = 0;
};

TEST_F(Meetings, OneThatBeginsAnewStrandsNobodyAndWaitsForTheOthersNewRun) {
  Begin(3, {"a", "b"});
  Wait("a", 3);
  Wait("b", 3);
  Commit();
  Wait("a", 0);
  Commit();
  Wait("a", 1);
  Commit();
  EXPECT_EQ(StageOf("b"), Seat::OPEN);
  EXPECT_EQ(StageOf("a"), Seat::SHUT);
  Wait("b", 1);
  Commit();
  EXPECT_EQ(StageOf("a"), Seat::OPEN);
}

TEST_F(Meetings, InLockstepOpenOnlyOnceAllHaveAnsweredAsLiveMembers) {
  Begin(kLockstep, {"a", "b"});
  Wait("a", 1);
  Wait("b", 1);
  Commit();
  Answer("a");
  Answer("b");
  Depart("b", "silent");
  Commit();
  EXPECT_EQ(StageOf("a"), Seat::CALLED);
  EXPECT_EQ(DescribeMeetings(state()), "b to rejoin at barrier 'b'");
  Join("b").set_session(Worker("b").session());
  Commit();
  EXPECT_EQ(StageOf("a"), Seat::CALLED);
  Answer("b");
  Commit();
  EXPECT_EQ(StageOf("a"), Seat::OPEN);
  EXPECT_EQ(StageOf("b"), Seat::OPEN);
}

TEST_F(Meetings, ARankThatOneSeatNeedsHoldsAllAndIsNamed) {
  Begin(3, {"a", "b", "c"});
  Wait("a", 1).add_needed_ranks(2);
  Wait("b", 1);
  Commit();
  EXPECT_EQ(StageOf("b"), Seat::SHUT);
  EXPECT_EQ(DescribeMeetings(state()), "rank 2 to reach barrier 1 of 'b'");
  Wait("c", 1).set_rank(2);
  Commit();
  EXPECT_EQ(StageOf("b"), Seat::OPEN);
  EXPECT_EQ(DescribeMeetings(state()), "");
}

TEST_F(Meetings, ASeatMayNeedWorkersThatHaveNoRank) {
  Begin(3, {"a", "b"});
  Wait("a", 1).set_needed_seats(2);
  Commit();
  EXPECT_THAT(DescribeMeetings(state()), HasSubstr("1 more of 2 workers"));
  Wait("b", 1);
  Commit();
  EXPECT_EQ(StageOf("a"), Seat::OPEN);
}

TEST_F(Meetings, TwoAreAtAStandoffOnlyIfBothStay) {
  Begin(3, {"a", "b"});
  Wait("a", 0, "y");
  Wait("b", 0, "x");
  Commit();
  Wait("a", 1, "x").set_stays(true);
  Wait("b", 1, "y");
  Commit();
  EXPECT_EQ(DescribeStandoff(state(), Worker("a"), IsSeated), "");
  Wait("b", 1, "y").set_stays(true);
  Commit();
  EXPECT_EQ(DescribeStandoff(state(), Worker("a"), IsSeated),
            "this worker waits for b at 'x', while b waits for it at 'y'");
  EXPECT_EQ(DescribeStandoff(state(), Worker("a"), [](const auto&) { return false; }), "");
}

TEST_F(Meetings, AWorkerIsNotForgottenUntilItsBarriersHaveGivenItUp) {
  Genesis(3).set_departed_kept(0);
  for (const char* name : {"a", "b"}) Join(name);
  Commit();
  Wait("a", 0);
  Depart("a", "silent");
  Commit();
  Wait("b", 1);
  Commit();
  Commit();
  EXPECT_EQ(StageOf("b"), Seat::SHUT);
  ASSERT_NE(ledger_.FindWorker("a"), nullptr);
  Change("a").set_presence(pb::Attendance::GONE);
  Commit();
  EXPECT_EQ(ledger_.FindWorker("a"), nullptr);
}

TEST_F(Meetings, AWorkerWithSeatsCanBeEvictedThoughItIsNoMember) {
  Begin(3, {"a"});
  Wait("a", 0);
  Depart("a");
  Commit();
  EXPECT_FALSE(WasDeclaredDead(Worker("a")));
  Command().set_evict("a");
  Commit();
  EXPECT_TRUE(WasDeclaredDead(Worker("a")));
  Join("a").set_session(Worker("a").session());
  Commit();
  EXPECT_FALSE(WasDeclaredDead(Worker("a")));
}

// The rule, with no ledger: a wait is over once all that are not gone have been as far at one time.
struct Model {
  struct Place {
    uint64_t number = 0;
    bool waits = false;
    bool passed = false;
  };
  struct Process {
    std::map<std::string, Place> places;
    bool is_gone = false;
  };

  bool AllHaveCome(const std::string& barrier, uint64_t number) const {
    return std::ranges::all_of(processes, [&](const auto& entry) {
      const auto& [places, is_gone] = entry.second;
      return is_gone || !places.contains(barrier) || places.at(barrier).number >= number;
    });
  }

  void EndRound() {
    for (auto& [name, process] : processes) {
      for (auto& [barrier, place] : process.places) {
        place.passed = place.passed || (place.waits && AllHaveCome(barrier, place.number));
      }
    }
  }

  std::map<std::string, Process> processes;
};

class RandomMeetings : public Meetings, public testing::WithParamInterface<int> {
 protected:
  void Act(const std::string& name) {
    Model::Process& process = model_.processes[name];
    switch (random_() % 12) {
      case 0:
        Join(name);
        process = {};
        return;
      case 1:
        if (Worker(name).state() == pb::WorkerRecord::LIVE) return Depart(name, "silent");
        return Join(name).set_session(Worker(name).session());
      case 2:
        process.is_gone = !process.is_gone;
        return Change(name).set_presence(process.is_gone ? pb::Attendance::GONE
                                                         : pb::Attendance::PRESENT);
      case 3:
        process.places.clear();
        return Change(name).clear_seats();
      case 4:
      case 5:
      case 6:
        return;
      default:
        const std::string barrier = random_() % 2 == 0 ? "x" : "y";
        const Model::Place place{.number = 1 + random_() % 4, .waits = random_() % 4 != 0};
        process.places[barrier] = place;
        Wait(name, place.number, barrier).set_waits(place.waits);
    }
  }

  Model model_;
  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
};

TEST_P(RandomMeetings, OpenExactlyWhenTheModelsDo) {
  Begin(3, {"a", "b", "c"});
  for (int round = 0; round < 1000; ++round) {
    for (const char* name : {"a", "b", "c"}) Act(name);
    Commit();
    model_.EndRound();
    if (round % 50 == 0) ledger_ = Ledger(state());
    for (const auto& [name, process] : model_.processes) {
      ASSERT_EQ(Worker(name).attendance().seats_size(), process.places.size());
      for (const auto& [barrier, place] : process.places) {
        ASSERT_EQ(StageOf(name, barrier) == Seat::OPEN, place.passed) << "round " << round;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeded, RandomMeetings, testing::Range(0, 5));

}  // namespace
}  // namespace paceline
