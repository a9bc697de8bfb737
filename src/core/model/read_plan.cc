#include "core/model/read_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "core/model/kernels.h"
#include "core/model/key_numbering.h"
#include "core/model/moving_average.h"
#include "core/model/rounding.h"
#include "core/model/work_sharing.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

[[noreturn]] void RefuseAnswer(size_t shard) {
  throw Error(fmt::format("the answer of shard {} does not match its query", shard));
}

// Takes one table's sections off the front of a shard's answer.
std::span<const Section> TakeSections(const Route& route, size_t shard,
                                      std::span<const Section>& rest) {
  const SectionKind kind = route.dim() == 0 ? SectionKind::kDense : SectionKind::kAnswer;
  size_t count = 0;
  for (uint32_t missing = route.RowsFor(shard); missing > 0; missing -= rest[count++].rows) {
    if (count == rest.size()) RefuseAnswer(shard);
    const Section& section = rest[count];
    if (section.table != route.table() || section.kind != kind || section.rows > missing ||
        section.width != std::max(route.dim(), 1U)) {
      RefuseAnswer(shard);
    }
  }
  return std::exchange(rest, rest.subspan(count)).first(count);
}

// The sections into which a shard will cut its answer.
Drafts AnswerFrom(const Route& route, size_t shard) {
  const SectionKind kind = route.dim() == 0 ? SectionKind::kDense : SectionKind::kSparse;
  Drafts queries;
  AppendDrafts({.kind = kind, .shape = route.dim(), .rows = route.RowsFor(shard)}, queries);
  Drafts answer;
  for (const Draft& query : queries) AppendDrafts(AnswerTo(query), answer);
  return answer;
}

using Unread = std::span<std::span<const Section>>;

Bytes AssembleInOrder(const Route& route, Unread unread, const Buffer& reserved,
                      const Parallel& parallel) {
  std::vector<std::pair<const Section*, size_t>> pages;  // With their places in the result.
  bool in_place = reserved.size() > 0;
  size_t at = 0;
  for (size_t shard = 0; shard < unread.size(); ++shard) {
    for (const Section& page : TakeSections(route, shard, unread[shard])) {
      in_place = in_place && page.encoding == Encoding::kFloat32 &&
                 (page.values.size_bytes() < kMinSharedBytes ||
                  page.values.data() == &reserved.As<float>()[at]);
      pages.emplace_back(&page, at);
      at += size_t{page.rows} * page.width;
    }
  }
  const Buffer result = in_place ? reserved : Buffer(route.floats() * sizeof(float));
  ShareWork(parallel, in_place ? 0 : result.size(), pages.size(), [&](size_t i) {
    const auto [page, first] = pages[i];
    const std::span<float> out =
        result.As<float>().subspan(first, size_t{page->rows} * page->width);
    if (page->values.data() != out.data()) WidenFrom(*page, 0, out);
  });
  return result.Share();
}

// In float32. `kept` owns whatever had to be widened.
Sections Widened(std::span<const Section> pages, std::vector<Buffer>& kept) {
  Sections wide(pages.begin(), pages.end());
  for (Section& page : wide) {
    if (page.encoding == Encoding::kFloat32) continue;
    const BufferScope unshared(nullptr);
    const std::span<float> floats =
        kept.emplace_back(size_t{page.rows} * page.width * sizeof(float)).As<float>();
    WidenFrom(page, 0, floats);
    page = {page.Exact(), page.keys, floats};
  }
  return wide;
}

Bytes AssembleBlocks(const Route& route, const BlockLayout& blocks, Unread unread) {
  const Buffer result(route.floats() * sizeof(float));
  float* out = result.As<float>().data();
  for (uint32_t shard = 0; shard < unread.size(); ++shard) {
    uint32_t first = blocks.StripeOf({shard, static_cast<uint32_t>(unread.size())}).begin;
    std::vector<Buffer> kept;
    for (const Section& page : Widened(TakeSections(route, shard, unread[shard]), kept)) {
      blocks.ForEachRow(first, page.values, [&](std::span<const float> row, size_t at) {
        std::ranges::copy(row, out + at);
      });
      first += page.rows;
    }
  }
  return result.Share();
}

Bytes Gather(const Route& route, Unread unread) {
  const Buffer result(route.floats() * sizeof(float));
  float* out = result.As<float>().data();
  absl::InlinedVector<RowCursor<Section, const float>, 16> cursors;
  std::vector<Buffer> kept;
  std::vector<Sections> pages(unread.size());
  for (size_t shard = 0; shard < unread.size(); ++shard) {
    pages[shard] = Widened(TakeSections(route, shard, unread[shard]), kept);
    cursors.emplace_back(pages[shard].data(), &Section::values);
  }
  const Buffer located = route.LocateRows(cursors);
  const std::span<const float*> rows = located.As<const float*>();
  const std::span<const uint32_t> numbers = route.numbers();
  if (numbers.empty()) GatherRows(rows, route.dim(), out);
  std::array<const float*, kBatchRows> batch;
  for (size_t done = 0; done < numbers.size(); done += kBatchRows) {
    const size_t count = std::min(kBatchRows, numbers.size() - done);
    for (size_t i = 0; i < count; ++i) batch[i] = rows[numbers[done + i] & ~kFresh];
    GatherRows({batch.data(), count}, route.dim(), out + done * route.dim());
  }
  return result.Share();
}

bool MayBeRounded(const Payload& query) {
  return std::ranges::any_of(DecodeSlice(query), [](const Section& section) {
    return section.coarsest != Encoding::kFloat32;
  });
}

}  // namespace

ReadPlan::ReadPlan(std::span<const TableKeys> tables, uint32_t shards) : queries_(shards) {
  size_t bytes = 0;
  for (const TableKeys& table : tables)
    CountStepBytes(*table.spec, table.keys.size(), "read", bytes);
  std::vector<Drafts> drafts(shards);
  for (Drafts& own : drafts) own.reserve(tables.size());
  tables_.reserve(tables.size());
  for (const int turn : {0, 1, 2}) {
    for (size_t i = 0; i < tables.size(); ++i) {
      const pb::TableSpec& spec = *tables[i].spec;
      if (turn != (spec.has_blocks() ? 2 : spec.dim() != 0 ? 1 : 0)) continue;
      tables_.push_back(
          {i, {spec, tables[i].keys, RouteFor::kRead, drafts, tables[i].coarsest, shards}});
    }
  }
  for (const Table& table : tables_) {
    if (!tables[table.index].averaged || tables[table.index].spec->average() == 0) continue;
    for (size_t shard = 0; shard < shards; ++shard) {
      for (Draft& query : table.route.SectionsIn(drafts, shard)) query.plane = kAveragePlane;
    }
  }
  for (size_t shard = 0; shard < shards; ++shard) queries_[shard] = LayOutSlice(drafts[shard]);
  for (const Table& table : tables_) table.route.FillKeys(tables[table.index].keys, drafts);
}

Places ReadPlan::ReservePlaces() {
  Places places;
  // Narrow pages are widened into place. As they arrived, they could take those of exact ones.
  if (std::ranges::any_of(queries_, MayBeRounded)) return places;
  for (auto& [index, route, reserved] : tables_) {
    const size_t bytes = route.floats() * sizeof(float);
    if (!route.in_order() || bytes < kMinSharedBytes * queries_.size()) continue;
    reserved = Buffer(bytes);
    places.resize(queries_.size());
    size_t begin = 0;
    for (size_t shard = 0; shard < places.size(); ++shard) {
      for (const Draft& page : AnswerFrom(route, shard)) {
        if (page.bytes() >= kMinSharedBytes)
          places[shard].push_back(reserved.Slice(begin, page.bytes()));
        begin += page.bytes();
      }
    }
  }
  return places;
}

std::vector<Bytes> ReadPlan::Assemble(std::span<const Payload> answers,
                                      const Parallel& parallel) const {
  std::vector<Sections> sections(queries_.size());
  for (size_t shard = 0; shard < std::min(sections.size(), answers.size()); ++shard) {
    sections[shard] = DecodeSlice(answers[shard]);
  }
  std::vector<std::span<const Section>> unread(sections.begin(), sections.end());
  std::vector<Bytes> tables(tables_.size());
  for (const auto& [index, route, reserved] : tables_) {
    const std::optional<BlockLayout>& blocks = route.blocks();
    tables[index] = route.in_order() ? AssembleInOrder(route, unread, reserved, parallel)
                    : blocks         ? AssembleBlocks(route, *blocks, unread)
                                     : Gather(route, unread);
  }
  for (size_t shard = 0; shard < unread.size(); ++shard) {
    if (!unread[shard].empty()) RefuseAnswer(shard);
  }
  return tables;
}

}  // namespace paceline
