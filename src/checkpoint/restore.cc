#include "checkpoint/restore.h"

#include "client/operator.h"
#include "model/slice_builder.h"
#include "protocol/ledger/restore.h"

namespace paceline {
namespace {

constexpr size_t kRoundBytes = size_t{32} << 20;

// Sends rows to the job, a round's worth at a time.
class Uploads {
 public:
  Uploads(Operator& job, pb::Command command, Timeout timeout)
      : job_(job), command_(std::move(command)), timeout_(timeout), slices_(job.shards()) {}

  SliceBuilder& WithRoom() {
    if (slices_.bytes() >= kRoundBytes) Flush();
    return slices_;
  }
  void Flush() {
    if (slices_.bytes() > 0) job_.Run(command_, timeout_, slices_.Finish());
  }

 private:
  Operator& job_;
  pb::Command command_;
  Timeout timeout_;
  SliceBuilder slices_;
};

}  // namespace

void RestoreCheckpoint(const Checkpoint& checkpoint, const JobAccess& access) {
  Operator job(access.path);
  checkpoint.Verify();

  pb::Command rows;
  rows.set_author(access.author);
  rows.mutable_restore()->set_checkpoint(checkpoint.id());
  pb::Command begin = rows;
  *begin.mutable_restore()->mutable_begin() = checkpoint.ledger();
  const std::vector<ArchiveEntry> entries =
      SlimForRestore(*begin.mutable_restore()->mutable_begin());
  job.Run(begin, access.timeout);

  // Rows are overwritten, not added, so it does no harm if an earlier try has sent some.
  Uploads table_rows(job, rows, access.timeout);
  pb::Command archive = rows;
  archive.mutable_restore()->set_archive(true);
  Uploads archive_rows(job, archive, access.timeout);
  checkpoint.ForEachSection([&](const Section& section) { table_rows.WithRoom().Add(section); },
                            [&](const Section& section) { archive_rows.WithRoom().Add(section); });
  archive_rows.Flush();
  for (const ArchiveEntry& entry : entries) AddRows(entry, archive_rows.WithRoom());
  archive_rows.Flush();
  table_rows.Flush();
  rows.mutable_restore()->set_finish(true);
  job.Run(rows, access.timeout);
}

}  // namespace paceline
