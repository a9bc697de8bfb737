#include "protocol/client/neighbours/copy_steward.h"

#include <algorithm>

#include "protocol/timing/staging.h"

namespace paceline {

CopySteward::CopySteward(Host& host, StewardHost& steward_host, const JobView& job, Reader& reader)
    : host_(host), steward_host_(steward_host), job_(job), reader_(reader) {}

void CopySteward::OnRequest(Peer from, const pb::CopyRequest& request) {
  std::vector<TableId> ids;
  std::vector<TableKeys> tables;
  for (const pb::TableSpec& spec : request.tables()) {
    ids.push_back(TableIdOf(spec.name()));
    tables.push_back({&spec});
  }
  const Version version = std::max(request.seen_version(), job_.ledger.version());
  auto fetch = std::ranges::find_if(fetches_, [&](const Fetch& other) {
    return other.tables == ids && other.version >= version;
  });
  if (fetch == fetches_.end()) {
    fetches_.push_front({std::move(ids), version, {tables, job_.shards}, host_.Now()});
    fetch = fetches_.begin();
    fetch->read =
        reader_.Start(fetch->plan.queries(), job_.ledger.worker().member(), std::nullopt, version);
    const BufferScope scope(steward_host_.shared_memory());
    reader_.SetPlaces(*fetch->read, fetch->plan.ReservePlaces());
  }
  if (fetch->copy) return Answer({from, request.id()}, *fetch->copy);
  fetch->askers.push_back({from, request.id()});
}

void CopySteward::Review() {
  for (Fetch& fetch : fetches_) {
    if (!fetch.read) continue;
    if (std::optional<ReadResult> result = reader_.Take(*fetch.read)) {
      Assemble(fetch, *std::move(result));
    } else if (host_.Now() - fetch.moved >= timing::kStewardNotice && reader_.Downloading()) {
      fetch.moved = host_.Now();
      for (const Asker asker : fetch.askers) {
        Message notice;
        notice.envelope.mutable_copy_reply()->set_id(asker.id);
        notice.envelope.mutable_copy_reply()->set_pending(true);
        host_.Send(asker.peer, std::move(notice));
      }
    } else if (host_.Now() - fetch.moved > timing::kStewardGivesUp) {
      reader_.Cancel(*fetch.read);
      Finish(fetch, {});
    }
  }
  fetches_.remove_if([&](const Fetch& fetch) {
    return fetch.copy && (fetch.copy->tables.empty() || fetch.version < job_.ledger.version());
  });
}

// After an error each worker reads for itself, and so learns what the error is.
void CopySteward::Assemble(Fetch& fetch, ReadResult result) {
  const std::optional<Freshness> freshness = FreshnessOf(result.replies);
  if (!result.error.empty() || !freshness) return Finish(fetch, {});
  fetch.read.reset();
  fetch.version = freshness->version;
  const auto copy = std::make_shared<SharedCopy>(SharedCopy{.freshness = *freshness});
  steward_host_.Run(
      [copy, &plan = fetch.plan, answers = std::move(result.answers),
       memory = steward_host_.shared_memory()] {
        const BufferScope scope(memory);
        try {
          copy->tables = plan.Assemble(answers);
        } catch (const Error&) {
          copy->tables.clear();
        }
      },
      [this, copy, &fetch] { Finish(fetch, std::move(*copy)); });
}

void CopySteward::Finish(Fetch& fetch, SharedCopy copy) {
  fetch.read.reset();
  for (const Asker asker : std::exchange(fetch.askers, {})) Answer(asker, copy);
  fetch.copy = std::move(copy);
}

void CopySteward::Answer(Asker asker, const SharedCopy& copy) {
  Message message{.payload = copy.tables};
  pb::CopyReply& reply = *message.envelope.mutable_copy_reply();
  reply.set_id(asker.id);
  reply.set_version(copy.freshness.version);
  reply.set_minimum(copy.freshness.minimum);
  reply.set_progress(copy.freshness.progress);
  host_.Send(asker.peer, std::move(message));
}

}  // namespace paceline
