// Which files a pass takes. These are the rules of docs/data.md, and the ledger has no others:
//
// A file is the hash of its bytes. Known bytes are never taken again. Other bytes at a known path,
// or with a known opening, are set aside, and are then known. A file with a fault leaves no record.
// Only the operator overrides (named_files.h). A file that is taken, and begins with all of
// another, is trained from where that ends.
//
// A source with a log needs none of them: its parts are taken if they start at the pass's cursor.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "core/protocol/wire/ids.h"
#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

// Throws InvalidArgument unless the pass can take them. `has_log` says which kind of source it is.
void CheckReadings(const pb::PassRecord& pass,
                   const google::protobuf::RepeatedPtrField<pb::Reading>& readings, bool has_log);

// These two take what has been checked. They append the new parts, and return the texts of events.
// The first advance of an earlier release's pass throws unless it has all of that pass's files.
std::vector<std::string> TakeReadings(pb::PassRecord& pass, std::span<const pb::Reading> readings,
                                      bool reuse_paths, Version version);
std::vector<std::string> TakeAdvance(pb::PassRecord& pass, const pb::Survey::Advance& advance,
                                     Version version, uint32_t rules);

// Once a whole listing has been read. Returns the texts of events.
std::vector<std::string> EndUpgrade(pb::PassRecord& pass, Version version);

// A listing of C's or C++'s, whose files are hashed already. Returns how many parts were new.
// Throws InvalidArgument, leaving the pass unusable.
uint64_t TakeListing(pb::PassRecord& pass, uint64_t listing_hash, const pb::Listing& listing,
                     Version version, std::vector<std::string>& events);

}  // namespace paceline
