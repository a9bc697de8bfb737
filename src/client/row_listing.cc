#include "client/row_listing.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/read.h"

namespace paceline {

RowListing::RowListing(Driver& driver, pb::ListQuery query, Version pinned, bool outlasts_reshard)
    : driver_(driver),
      query_(std::move(query)),
      pinned_(pinned),
      outlasts_reshard_(outlasts_reshard) {
  Ask(std::vector(ShardsAt(driver, pinned), EncodeListQuery(query_)));
}

RowListing::~RowListing() {
  if (read_) driver_.EndRead(*read_);
}

void RowListing::Ask(std::vector<Payload> queries) {
  queries_ = queries;
  if (std::ranges::all_of(queries, &Payload::empty)) return;
  read_ = driver_.With([&](Session& session) {
    return session.reader().Start(std::move(queries), /*member=*/0, std::nullopt, pinned_, pinned_);
  });
}

std::vector<std::optional<ListedRows>> RowListing::Next(Deadline deadline) {
  const ReadResult result = AwaitRead(driver_, read_.value(), deadline);
  driver_.EndRead(std::exchange(read_, std::nullopt).value_or(0));
  if (result.moved) {
    if (!outlasts_reshard_ || ShardsAt(driver_, pinned_) != shards())
      throw SnapshotLost(result.error);
    Ask(queries_);
    return Next(deadline);
  }
  ThrowIfRefused(result);
  std::vector<std::optional<ListedRows>> pages(result.answers.size());
  std::vector<Payload> queries(pages.size());
  for (size_t shard = 0; shard < pages.size(); ++shard) {
    const std::optional<pb::ReadReply>& reply = result.replies[shard];
    if (!reply) continue;
    minimum_ = reply->minimum();
    if (reply->has_bound()) bound_ = reply->bound();
    const pb::ListPage& page = pages[shard].emplace(DecodeListedRows(result.answers[shard])).page;
    if (!page.has_next()) continue;
    *query_.mutable_from() = page.next();
    queries[shard] = EncodeListQuery(query_);
  }
  Ask(std::move(queries));
  return pages;
}

pb::ListQuery QueryForKeys(const pb::TableSpec& table) {
  if (table.dim() == 0) {
    throw InvalidArgument(fmt::format("table '{}' is dense, so it has no keys", table.name()));
  }
  pb::ListQuery query;
  query.add_tables()->set_id(TableIdOf(table.name()));
  query.set_keys_only(true);
  return query;
}

void AppendKeys(const ListedRows& listed, std::vector<uint64_t>& keys) {
  for (const Section& section : DecodeSlice(listed.slice)) {
    keys.insert(keys.end(), section.keys.begin(), section.keys.end());
  }
}

}  // namespace paceline
