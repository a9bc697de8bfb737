#include "sim/job/client.h"

#include <algorithm>

namespace paceline::sim {

Client::Client(const Surroundings& job, std::string name, Role role, std::string worker_name)
    : Hosted(job.world, job.network, std::move(name),
             {PeerOfSession(job.world.random().Next()), role}, Session::kTick),
      job_(job),
      worker_name_(std::move(worker_name)) {}

void Client::Boot() {
  session_.emplace(SessionConfig{peer(), job_.coordinators, job_.plan.shards, worker_name_,
                                 job_.plan.turn_free_bytes, worker_name_.starts_with("unnamed"),
                                 job_.plan.crowd},
                   *this, static_cast<AggregatorHost*>(this));
}

void Client::Run(std::function<void()> work, std::function<void()> done) {
  After(random().Skewed(20ms), [work = std::move(work), done = std::move(done)] {
    work();
    done();
  });
}

void Client::OnMessage(Sender from, Message message) {
  if (message.envelope.has_status()) return;  // Answers a move, outside the session.
  if (message.envelope.has_image_piece()) return OnImagePiece(from.peer, message);
  if (session_->OnMessage(from, std::move(message))) Wake();
}

void Client::OnTick() {
  session_->Tick();
  Wake();
}

void Client::Wake() {
  std::erase_if(commands_, [&](const auto& command) {
    const std::optional<pb::Outcome> outcome = session_->TakeOutcome(command.first);
    if (!outcome) return false;
    job_.oracle.OnOutcome(peer(), command.first, command.second, *outcome);
    OnOutcome(*outcome);
    return true;
  });
  Advance();
}

void Client::Submit(const pb::Command& command, std::vector<Payload> upload) {
  commands_[session_->Submit(command, std::move(upload))] = command;
}

void Client::Declare(const pb::TableSpec& spec, bool upload) {
  pb::Command command;
  *command.mutable_declare() = spec;
  if (!upload) return Submit(command);
  Cells values{};
  for (float& value : values) value = static_cast<float>(random().Between(-3, 3));
  Upload(command, SlicesOf(spec, values, job_.plan.shards), values);
}

void Client::Upload(const pb::Command& command, std::vector<Payload> slices, const Cells& values) {
  const uint64_t sequence = session_->Submit(command, std::move(slices));
  job_.history.NoteUpload(peer(), sequence, values);
  commands_[sequence] = command;
}

Client::PendingRead Client::StartRead(std::vector<std::string> tables, std::optional<Clock> clock,
                                      Version floor) {
  std::vector<TableKeys> keys;
  keys.reserve(tables.size());
  for (const std::string& table : tables) keys.push_back(AllKeysOf(table, session_->catalog()));
  ReadPlan plan(keys, session_->shards());
  const uint64_t id = session_->StartRead(plan.queries(), clock, reads_as_);
  return {id, std::move(tables), std::move(plan), floor, session_->view().reshaped_at()};
}

std::optional<Client::Answer> Client::TakeRead(const PendingRead& read) {
  std::optional<ReadResult> result = session_->TakeRead(read.id);
  if (!result) return std::nullopt;
  Answer answer{.result = *std::move(result)};
  if (!answer.result.error.empty()) return answer;
  const std::vector<Bytes> floats = read.plan.Assemble(answer.result.answers);
  for (size_t i = 0; i < floats.size(); ++i) {
    std::ranges::copy(floats[i].As<float>(), answer.values[read.tables[i]].begin());
  }
  job_.oracle.OnRead(answer.values, answer.result, read.floor);
  return answer;
}

}  // namespace paceline::sim
