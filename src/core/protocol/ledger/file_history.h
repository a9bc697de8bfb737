// What a pass makes of the files of one listing, beyond their names: which continue text that it
// has taken in, and which may mend what it has set aside.
#pragma once

#include <memory>
#include <vector>

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

class FileHistory {
 public:
  virtual ~FileHistory() = default;

  // Whether it has the size and the ends of text that an earlier listing brought.
  virtual bool MayRepeat(const pb::Origin& /*origin*/) const { return false; }
  // Whether the first lines of a file that is still being written can be taken in.
  virtual bool MayContinue(const pb::Part& /*partial*/) const { return false; }
  // The pass has this part, perhaps under another name.
  virtual void NoteKnown(const pb::Part& part, bool by_name) = 0;
  virtual void NoteStranger(pb::Part& part) = 0;
  // Once all have been noted. Returns those that are to be added.
  virtual std::vector<pb::Part> Admit(std::vector<pb::Part> strangers) = 0;
};

// Throws InvalidArgument if the pass is over another kind of file.
std::unique_ptr<FileHistory> HistoryOf(pb::PassRecord& pass, const pb::Listing& listing,
                                       uint32_t rules);
// For replaying rounds that were sealed before kRulesWithFileHistory.
std::unique_ptr<FileHistory> FormerHistoryOf(pb::PassRecord& pass);

// What lay at a path if release 0.2.0 took it in, which kept no length.
constexpr uint64_t kUnknownMark = 1;
// The words of one length of a text file in PassRecord.places.
enum PlaceWord : uint8_t { kPath, kInode, kItems, kMark, kPlaceWords };

}  // namespace paceline
