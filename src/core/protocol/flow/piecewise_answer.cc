#include "core/protocol/flow/piecewise_answer.h"

#include <algorithm>

#include "core/model/answer_pieces.h"

namespace paceline {
namespace {

// So many may wait for the link even if memory is full. They keep it busy from tick to tick.
constexpr size_t kPiecesAhead = 4;

}  // namespace

bool PiecewiseAnswer::Start(Peer reader, Message& request, IsWanted is_wanted) {
  std::vector<Section> queries;
  try {
    if (!DecodeListQuery(request.payload)) queries = CutQuery(request.payload, piece_bytes_);
  } catch (const InvalidArgument&) {
    return false;  // The shard will say what is wrong with it.
  }
  if (queries.size() < 2) return false;
  // Moving the payload leaves its parts where they are.
  read_ = {reader, std::move(request), std::move(queries), std::move(is_wanted), host_.Now()};
  holds_tables() ? served_.StandStill([this] { OnLaneDone(); }) : OnLaneDone();
  return true;
}

void PiecewiseAnswer::OnLaneDone() {
  read_.value().is_on_lane = false;
  Continue();
}

void PiecewiseAnswer::Continue() {
  if (!read_ || read_->is_on_lane) return;
  Read& read = *read_;
  const bool may_fill_memory = !read.request.envelope.read_request().of_observer();
  const bool has_room = host_.Backlog(read.reader) < kPiecesAhead * piece_bytes_ ||
                        (may_fill_memory && memory_.MakeRoom(piece_bytes_));
  if (read.sent == read.queries.size() || !read.is_wanted(has_room)) {
    const bool held_tables = holds_tables();
    read_.reset();
    if (held_tables) served_.MoveOn();
    return;
  }
  if (!has_room) return;
  read.is_on_lane = true;
  const ServedShard::Piece piece{read.sent, read.queries.size()};
  Message request{read.request.envelope, CopyOf(read.queries[read.sent++])};
  served_.Read(
      read.reader, std::move(request), [this] { OnLaneDone(); }, piece);
}

void PiecewiseAnswer::GiveWayAfter(Duration limit) {
  if (!holds_tables()) return;
  const Read& read = read_.value();
  if (host_.Now() - read.began < limit || read.sent == read.queries.size()) return;
  Message message{.urgent = true};
  pb::ReadReply& reply = *message.envelope.mutable_read_reply();
  reply.set_id(read.request.envelope.read_request().id());
  reply.set_shard(shard_);
  reply.set_too_slow(true);
  host_.Send(read.reader, std::move(message));
  GiveUp();
}

void PiecewiseAnswer::Excuse(Duration time) {
  if (read_) read_->began = std::min(read_->began + time, host_.Now());
}

void PiecewiseAnswer::GiveUp() {
  if (read_) read_->sent = read_->queries.size();
  Continue();
}

}  // namespace paceline
