#include "sim/job/checkpoints.h"

#include "core/model/image.h"

namespace paceline::sim {
namespace {

RestoreScript::Source SourceOf(const SavedJob& saved) {
  const auto for_each_section = [&saved](const auto& tables, const auto& archive) {
    for (const Payload& piece : saved.pieces) {
      if (DecodeImageHead(piece)) continue;
      for (const Section& section : DecodeSlice(piece)) {
        (section.table == ArchiveTable() ? archive : tables)(section);
      }
    }
  };
  return {saved.ledger.version(), saved.ledger, 0, for_each_section};
}

}  // namespace

void Checkpointer::Take() {
  if (commands_pending() || copy_) return;
  pb::Command command;
  command.mutable_checkpoint();
  Submit(command);
}

void Checkpointer::OnOutcome(const pb::Outcome& outcome) {
  copy_ = {outcome.version(), Now() + 2s, session_->placement()};
  AskForPiece();
}

void Checkpointer::Advance() {
  if (copy_ && Now() > copy_->deadline) copy_.reset();
  if (copy_ && Now() > asked_at_ + 100ms) AskForPiece();
}

Peer Checkpointer::Source() const {
  const pb::Placement::Shard& shard = copy_->sources.shards(static_cast<int>(copy_->shard));
  return PeerOfNode(shard.replicas(static_cast<int>(shard.primary())).name());
}

void Checkpointer::AskForPiece() {
  asked_at_ = Now();
  Message message;
  message.envelope.mutable_image_request()->set_version(copy_->version);
  message.envelope.mutable_image_request()->set_piece(copy_->piece);
  Send(Source(), std::move(message));
}

void Checkpointer::OnImagePiece(Peer from, const Message& message) {
  const pb::ImagePiece& piece = message.envelope.image_piece();
  if (!copy_ || from != Source() || piece.version() != copy_->version ||
      piece.piece() != copy_->piece) {
    return;
  }
  if (piece.pieces() == 0) return copy_.reset();
  if (piece.piece() == 0) {
    copy_->job.ledger = Parse<pb::ImageHeader>(message.payload.at(0)).ledger();
  } else {
    copy_->job.pieces.push_back(message.payload);
  }
  if (++copy_->piece == piece.pieces()) {
    copy_->piece = 0;
    ++copy_->shard;
  }
  if (std::cmp_less(copy_->shard, copy_->sources.shards_size())) return AskForPiece();
  saved_.push_back(std::exchange(copy_, std::nullopt)->job);
}

Restorer::Restorer(const Surroundings& job, std::string name, const SavedJob& saved)
    : Client(job, std::move(name), Role::kOperator, ""),
      script_(SourceOf(saved), {.shards = job.plan.shards,
                                .replace = true,
                                .round_bytes = job.world.random().OneOf<size_t>({100, 1 << 20})}) {}

void Restorer::Advance() {
  if (!std::exchange(asked_, true)) return Submit(script_.first_command());
  if (commands_pending()) return;
  if (unsent_.empty()) return Kill();
  Submit(unsent_.front().first, std::move(unsent_.front().second));
  unsent_.pop_front();
}

void Restorer::OnOutcome(const pb::Outcome& outcome) {
  if (!outcome.error().empty()) return unsent_.clear();
  if (std::exchange(begun_, true)) return;
  const auto send = [this](pb::Command command, std::vector<Payload> upload) {
    unsent_.emplace_back(std::move(command), std::move(upload));
  };
  script_.SendTheRest(outcome, {send, [] {}});
}

}  // namespace paceline::sim
