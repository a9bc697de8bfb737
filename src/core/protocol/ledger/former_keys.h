// Releases before 0.8.0 knew a file by its name with a hash of its size and both its ends, or by
// that hash with its time. Some also saved a hash of all its bytes. Those keys stay in the record,
// and a file that is read for the first time is compared with them.
#pragma once

#include <string_view>

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

enum class FormerMatch : uint8_t {
  kNone,
  kName,      // The pass has had this very file,
  kContents,  // or had it under another name.
  kPath,      // It had other bytes at this path.
};

// Makes the record if the pass has none.
pb::FileRecord& FileRecordOf(pb::PassRecord& pass);
// What that would say, without making it.
bool HasFormerKeys(const pb::PassRecord& pass);
// "parquet" or "text", or empty if the old record does not say.
std::string FormerKindOf(const pb::PassRecord& pass);

// Whether the part is plain text that may go on from what lay at its path before.
bool MayBeGrowth(const pb::Origin& origin);
// Gives the file to the unfinished part that it was, if there is one, and returns that.
pb::Part* BindFormerPart(pb::PassRecord& pass, const pb::Reading& reading);
// Whether the pass has had the file, finished or not.
bool HasFormerFile(const pb::PassRecord& pass, const pb::FormerKeys& keys);
FormerMatch MatchFormerKeys(const pb::PassRecord& pass, const pb::FormerKeys& keys);

// The rest reads the old record.

// The words of a table in PassRecord.heads.
enum FormerHeadWord : uint8_t { kHeadPath, kHeadLayout, kHeadRows, kHeadHash, kHeadWords };

// Whether one of the entries, which have so many words each, has this one at that place.
bool HasWord(const google::protobuf::RepeatedField<uint64_t>& words, int entry_words, uint64_t word,
             int place = 0);
// Whether every file with these two ends has a whole hash, and none has this one.
bool DiffersInTheMiddle(const pb::PassRecord& pass, const pb::FormerKeys& keys);
// The number that the record has for the hash in NAME#MARK#1, or 0. FormerKeys bring a file's other
// hashes in that form too, with no NAME: those of its unpacked ends, and of its first rows.
uint64_t MarkIn(std::string_view name);
// Of text files, in PassRecord.places.
int CountLengths(const pb::PassRecord& pass);
// Of one of those. 0 if it is not known.
uint64_t OpeningAt(const pb::PassRecord& pass, int length);

}  // namespace paceline
