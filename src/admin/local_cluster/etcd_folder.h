#pragma once

#include <memory>
#include <string>

#include "admin/standing/standing_exchange.h"
#include "runtime/config/job.h"
#include "runtime/etcd/member_files.h"
#include "runtime/storage/file.h"

namespace paceline {

// The folder of one member of the bundled etcd. It holds etcd's files, and beside them whose they
// are and the commit record that they began from.
//
// Each call throws InvalidArgument, and changes nothing, if the folder is another job's or another
// object has it.
class EtcdFolder {
 public:
  EtcdFolder(const Job& job, const NodeSpec& member)
      : path_(member.data_dir), job_id_(job.credentials.job_id), former_ids_(job.former_ids) {}

  // Locks it, and returns what is kept beside etcd's files.
  StoredStanding Claim();
  // The last commit record that it holds. The member may be running.
  RecordFloor Read();
  // Throws InvalidArgument if an etcd has its log open, whoever started it.
  void RequireIdle() const;
  // Stores `floor` in place of etcd's files, which must have been read. They are set aside instead
  // of deleted if they hold more than could be read. The member must not be running.
  void Clear(const RecordFloor& floor);

 private:
  void FinishClearing() const;
  [[noreturn]] void Refuse(const std::string& whose);

  std::filesystem::path path_;
  std::string job_id_;
  std::vector<std::string> former_ids_;
  std::unique_ptr<File> lock_;
  std::string locked_identity_;
  bool holds_more_ = false;
};

}  // namespace paceline
