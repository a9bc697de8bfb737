#pragma once

#include <functional>
#include <map>
#include <vector>

#include "sim/job/cluster.h"

namespace paceline::sim {

// A link on which one step takes between a hundredth of a second and about half a second.
Bandwidth RandomBandwidth(Random& random);

// Does random harm to a cluster. Each run draws its own mix of kinds, since a kind that is always
// present can hide what another would find.
class Faults {
 public:
  explicit Faults(Cluster& cluster);

  // If so, only servers and etcd are harmed, and no worker deserves to be declared dead.
  bool spares_workers() const { return spares_workers_; }

  void InjectOne();
  // Ends every fault, and restarts every server.
  void Heal();
  // Breaks for good as much as the job can do without. Returns the servers that are lost.
  std::vector<Process*> BreakMinority();

  // Cuts one link for good. Returns the worker at its end, if there is one.
  const Worker* CutOneLink();

 private:
  // A shard may have one replica that has forgotten what it once synced.
  struct Amnesia {
    ReplicaProcess* replica = nullptr;
    Version until = 0;  // It has recovered once it has caught up to this version.
  };

  void CrashServer();
  void CrashEverything();
  void PauseProcess();
  void StutterServer();
  void FlapServer();
  void NarrowOneLink();
  void CutLink();
  void IsolateProcess();
  void SplitNetwork();
  void CutZone();
  void CutWorkersFromServer();
  void BreakConnections();
  void ChangeWeather();
  void NarrowLinks();
  void LoseOneKindOfMessage();
  void TearWrite();
  void SlowLane();
  void DamageDisk();
  void TimeOutEtcd();
  void SlowEtcdDisk();
  void CutOffEtcd();
  void RollBackEtcd();
  void PutBackEtcd();
  void HarmWorker();
  void SwitchBehindALaggardsBack();

  uint32_t AnyShard();
  Process& AnyServer();
  ReplicaProcess& AnyReplica();
  Process& AnyProcess();
  std::vector<Process*> Everyone();
  void Stop(Process& process);
  void CutForAWhile(const std::vector<Process*>& from, const std::vector<Process*>& to);
  // Heal takes the place of any `undo` that is not yet due.
  void Later(std::function<void()> undo);
  // Does and undoes harm in turn, until the end or until Heal.
  void Alternate(const std::function<void(bool)>& set_harm, Duration harmed, Duration well,
                 Duration end);
  void GoOnIfRecordIsUnproved(const std::vector<Process*>& lost);
  void KeepSayingToGoOn(const pb::GoOn& consent);
  bool Recovered(const Amnesia& amnesia) const;

  Cluster& cluster_;
  World& world_;
  Random& random_;
  std::vector<void (Faults::*)()> kinds_;
  Duration longest_;
  bool spares_workers_;
  std::map<std::pair<uint32_t, uint32_t>, Amnesia> amnesia_;  // By layout and shard.
  std::map<const Process*, SimulatedDisk::Contents> old_disks_;
  bool healed_ = false;
};

}  // namespace paceline::sim
