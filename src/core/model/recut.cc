#include "core/model/recut.h"

#include <algorithm>
#include <map>

#include "core/model/block_layout.h"
#include "core/model/rounding.h"
#include "core/model/slice_builder.h"

namespace paceline {
namespace {

bool IsPlaceable(const Section& section, const Catalog& catalog) {
  if (section.layout == 0) return true;
  const auto table = catalog.find(section.table);
  return table != catalog.end() && LayoutMarkOf(table->second) == section.layout &&
         table->second.size() == section.shape;
}

// A shard takes a dense gradient in whole pages, so what the runs leave out of one is zero.
void AddPages(std::span<const Section> runs, uint32_t shards, const Catalog& catalog,
              SliceBuilder& slices) {
  const Section& any = runs.front();
  for (uint32_t index = 0; index < shards; ++index) {
    const Stripe stripe = any.layout == 0 ? StripeOf(any.shape, {index, shards})
                                          : StripeOf(catalog.at(any.table), {index, shards});
    for (uint32_t first = stripe.begin; first < stripe.end; first += kPartFloats) {
      Section page{any.header()};
      page.first = first;
      page.rows = std::min(kPartFloats, stripe.end - first);
      std::vector<float> values;
      for (const Section& run : runs) {
        const uint32_t begin = std::max(first, run.first);
        const uint32_t end = std::min(first + page.rows, run.first + run.rows);
        if (begin >= end) continue;
        values.resize(page.rows);
        std::ranges::copy(run.values.subspan(begin - run.first, end - begin),
                          &values[begin - first]);
      }
      page.values = values;
      if (!values.empty()) slices.Add(page);
    }
  }
}

std::vector<Payload> Recut(std::span<const Payload> slices, uint32_t shards, const Catalog& catalog,
                           bool is_push) {
  std::vector<Payload> wide(slices.size());
  std::ranges::transform(slices, wide.begin(), WidenSlice);
  std::map<TableId, std::vector<Section>> tables;
  for (const Payload& slice : wide) {
    for (const Section& section : DecodeSlice(slice)) {
      if (!IsPlaceable(section, catalog)) return std::vector(shards, CopyOf(section));
      tables[section.table].push_back(section);
    }
  }
  SliceBuilder cut(shards, &catalog);
  for (const auto& [table, sections] : tables) {
    if (is_push && sections.front().kind == SectionKind::kDense) {
      AddPages(sections, shards, catalog, cut);
    } else {
      for (const Section& section : sections) cut.Add(section);
    }
  }
  std::vector<Payload> result = cut.Finish();
  if (!std::ranges::all_of(slices, &Payload::empty))
    std::ranges::replace_if(result, &Payload::empty, SliceWithoutSections());
  return result;
}

}  // namespace

std::vector<Payload> RecutUpload(std::span<const Payload> slices, uint32_t shards,
                                 const Catalog& catalog) {
  return Recut(slices, shards, catalog, /*is_push=*/false);
}

std::vector<Payload> RecutPush(std::span<const Payload> slices, uint32_t shards,
                               const Catalog& catalog) {
  return Recut(slices, shards, catalog, /*is_push=*/true);
}

}  // namespace paceline
