// The lengths at which a pass has taken in its text files, oldest first. The ledger cannot tell
// which of them a new file begins with. It names all that may be, and a worker compares the bytes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// As clicks.log.1 and clicks.log.1.gz are.
bool IsFirstArchive(const pb::Part& part);

class TextLengths {
 public:
  TextLengths(const pb::PassRecord& pass, const pb::Listing& listing, uint32_t rules);

  bool Has(uint64_t mark) const { return !Latest(marks_, &Length::mark, mark).empty(); }
  // 0 if it is not known.
  uint64_t OpeningOf(uint64_t mark) const;
  // Whether some text that the pass has taken in may begin with all of the part.
  bool MayBeginWith(const pb::Part& part) const;
  // Whether it has taken in shorter text that began as the part does.
  bool HasShorter(const pb::Part& part) const;
  bool IsListed(uint64_t path) const { return listed_marks_.contains(path); }
  bool BeginsAsAnother(const pb::Origin& origin) const;
  // Whether the pass has had text with this mark, and the listing has none of it where it was.
  bool HaveAllLeft(uint64_t mark) const;
  // Whether other text was last at its path, and has been seen nowhere else.
  bool Displaces(const pb::Origin& origin) const;
  // A file that the pass has may have moved.
  void NoteKnown(const pb::Part& part);
  // Fills in what the part may continue, and remembers it. It is one of `count` new ones.
  void Add(pb::Part& part, size_t count, bool may_be_equal);
  // The mark of the latest file at this one's path, unless it may live on in another. Else 0.
  uint64_t Replaced(const pb::Origin& origin) const;
  void ForgetLatestAt(uint64_t path);
  void Mend(const pb::Origin& damaged, uint64_t mark);
  void Save(pb::PassRecord& pass) const;

 private:
  struct Length {
    uint64_t path, inode, items, mark, family, opening;  // A forgotten one has no mark.
  };
  // Its entries are never taken out, so they may be out of date.
  using Index = absl::flat_hash_map<uint64_t, std::vector<size_t>>;

  void Append(const pb::Part& part);
  void Enter(size_t at);
  // The latest few that have this value, oldest first.
  std::vector<size_t> Latest(const Index& index, uint64_t Length::*field, uint64_t value) const;
  std::vector<size_t> AtPath(uint64_t path) const { return Latest(paths_, &Length::path, path); }
  std::vector<size_t> AtInode(uint64_t inode) const {
    return Latest(inodes_, &Length::inode, inode);
  }
  std::vector<size_t> InFamily(uint64_t family) const {
    return Latest(families_, &Length::family, family);
  }
  std::vector<size_t> WithOpening(uint64_t opening) const {
    return Latest(openings_, &Length::opening, opening);
  }
  // Whether the listing lacks it where it was.
  bool HasLeft(const Length& length) const;
  // `former` is the latest at its path.
  bool MayBeEditOf(const pb::Part& part, const Length& former) const;
  // The latest `most` files that have gone, and of which the part may be a later form.
  std::vector<size_t> Forerunners(const pb::Part& part, size_t most, bool may_be_equal) const;
  void FreePath(size_t at);
  void MakeRoom(const std::vector<size_t>& at_path);

  const bool looks_far_back_;
  std::vector<Length> lengths_;
  Index paths_, inodes_, families_, marks_, openings_;
  absl::flat_hash_map<uint64_t, uint64_t> listed_marks_;  // By path.
  absl::flat_hash_map<uint64_t, uint64_t> listed_paths_;  // By inode.
};

}  // namespace paceline
