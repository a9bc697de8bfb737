#include "core/protocol/ledger/pass_queue.h"

#include <algorithm>

namespace paceline {
namespace {

uint64_t DropItems(Ranges& ranges, uint64_t count) {
  uint64_t dropped = 0;
  int emptied = 0;
  for (pb::Range& range : ranges) {
    const uint64_t taken = std::min(count - dropped, range.end() - range.begin());
    range.set_begin(range.begin() + taken);
    dropped += taken;
    if (range.begin() < range.end()) break;
    ++emptied;
  }
  ranges.DeleteSubrange(0, emptied);
  return dropped;
}

void AppendRange(Ranges& ranges, const pb::Range& range) {
  if (!ranges.empty() && ranges.rbegin()->end() == range.begin() &&
      ranges.rbegin()->slow() == range.slow() &&
      ranges.rbegin()->lost_retries() == range.lost_retries()) {
    ranges.rbegin()->set_end(range.end());
  } else {
    *ranges.Add() = range;
  }
}

}  // namespace

uint64_t CountItems(const Ranges& ranges) {
  uint64_t count = 0;
  for (const pb::Range& range : ranges) count += range.end() - range.begin();
  return count;
}

std::vector<pb::Range> PeekItems(const Ranges& ranges, uint64_t skip, uint64_t count) {
  std::vector<pb::Range> items;
  for (const pb::Range& range : ranges) {
    if (count == 0) break;
    const uint64_t size = range.end() - range.begin();
    const uint64_t skipped = std::min(skip, size);
    const uint64_t taken = std::min(count, size - skipped);
    skip -= skipped;
    count -= taken;
    if (taken == 0) continue;
    items.emplace_back(range).set_begin(range.begin() + skipped);
    items.back().set_end(range.begin() + skipped + taken);
  }
  return items;
}

void SortRanges(Ranges& ranges) {
  std::sort(ranges.pointer_begin(), ranges.pointer_end(),
            [](const pb::Range* a, const pb::Range* b) { return a->begin() < b->begin(); });
}

void MergeRanges(Ranges& ranges) {
  Ranges merged;
  for (const pb::Range& range : ranges) AppendRange(merged, range);
  ranges = std::move(merged);
}

bool RemoveItem(Ranges& sorted, uint64_t item) {
  const auto found = std::ranges::upper_bound(sorted, item, {}, &pb::Range::end);
  if (found == sorted.end() || found->begin() > item) return false;
  const auto index = found - sorted.begin();
  if (item + 1 < found->end()) {
    pb::Range rest = *found;
    rest.set_begin(item + 1);
    sorted.Add(std::move(rest));
    std::rotate(sorted.pointer_begin() + index + 1, sorted.pointer_end() - 1, sorted.pointer_end());
  }
  const auto front = sorted.begin() + index;
  front->set_end(item);
  if (front->begin() == item) sorted.erase(front);
  return true;
}

void MarkSlow(Ranges& share, uint64_t count, uint32_t lost_retries) {
  if (count == 0) return;
  Ranges marked;
  for (pb::Range range : PeekItems(share, 0, count)) {
    range.set_slow(true);
    range.set_lost_retries(std::max(range.lost_retries(), lost_retries));
    AppendRange(marked, range);
  }
  for (const pb::Range& range : PeekItems(share, count, UINT64_MAX)) AppendRange(marked, range);
  share = std::move(marked);
}

void SaveItems(pb::PassRecord& pass, Ranges& share, uint64_t count) {
  pass.set_saved(pass.saved() + DropItems(share, count));
}

void ReturnShare(pb::PassRecord& pass, Ranges& share) {
  if (share.empty()) return;
  Ranges& queue = *pass.mutable_unclaimed();
  queue.MergeFrom(share);
  share.Clear();
  SortRanges(queue);
}

void TopUpShare(pb::PassRecord& pass, Ranges& share, uint64_t want, size_t workers,
                uint64_t batch) {
  const uint64_t held = CountItems(share);
  if (held >= want) return;
  const uint64_t fair = CountItems(pass.unclaimed()) / (2 * workers);
  uint64_t count = std::max(want - held, std::min(pass.chunk(), fair));
  if (batch > 0) count += (batch - (held + count) % batch) % batch;
  for (const pb::Range& range : PeekItems(pass.unclaimed(), 0, count)) AppendRange(share, range);
  DropItems(*pass.mutable_unclaimed(), count);
}

bool BelongsToPass(const pb::WorkerRecord& worker, const std::string& pass) {
  return worker.state() != pb::WorkerRecord::LEFT &&
         (worker.pass() == pass || std::ranges::count(worker.unnamed_data_passes(), pass) > 0);
}

}  // namespace paceline
