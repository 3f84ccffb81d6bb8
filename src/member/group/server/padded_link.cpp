#include "group/server/padded_link.h"

#include "base/codec.h"

namespace pledger::group {
namespace {

constexpr size_t kCellsBeforeBurst = 2;
constexpr size_t kBurstCellBytes = 12 << 10;  // What a connection that has been quiet may send.
constexpr size_t kBytesOfEmptyPiece = 5;
constexpr Duration kLongestGap = std::chrono::seconds(3);  // As long as the mesh bears silence.
constexpr size_t kMostUnansweredTicks = std::chrono::seconds(1) / PaddedLink::kTick;
constexpr size_t kNarrowCellBytes = 1 << 10;
constexpr Duration kNarrowSpell = std::chrono::seconds(30);
// Beyond the window, and more than a slice of a parcel, so that no upload holds up a vote.
constexpr size_t kBytesOnlyForLog = 256 << 10;
constexpr size_t kMostBytesWithoutRoom = 64 << 20;

}  // namespace

PaddedLink::PaddedLink(Loop& loop, Ports ports, size_t cell_bytes)
    : loop_(loop),
      ports_(std::move(ports)),
      cell_bytes_(cell_bytes),
      next_tick_(loop.now() + kTick),
      tick_(loop, [this] { on_tick(); }),
      burst_(loop, [this] {
        while (!waiting_.empty())
          send_cell(waiting_bytes_ > cell_bytes_ ? kBurstCellBytes : this->cell_bytes());
      }) {
  tick_.ring_by(next_tick_);
}

size_t PaddedLink::cell_bytes() const {
  return loop_.now() < narrow_until_ ? std::min(cell_bytes_, kNarrowCellBytes) : cell_bytes_;
}

void PaddedLink::reset() {
  begin_epoch(0);
  narrow_until_ = Instant::min();
}

void PaddedLink::send(Bytes frame) {
  waiting_bytes_ += kBytesOfEmptyPiece + waiting_.emplace_back(std::move(frame)).size();
  if (waiting_bytes_ > kCellsBeforeBurst * cell_bytes()) burst_.ring_soon();
}

void PaddedLink::send_when_room(Bytes frame) {
  if (held_bytes_ > kMostBytesWithoutRoom) return;
  held_bytes_ += held_.emplace_back(std::move(frame)).size();
  admit_held();
}

void PaddedLink::admit_held() {
  for (; !held_.empty() && bytes_under_way() < unconfirmed_.window() + kBytesOnlyForLog;
       held_.pop_front()) {
    held_bytes_ -= held_.front().size();
    send(std::move(held_.front()));
  }
}

void PaddedLink::drop_those_without_room() {
  held_.clear();
  held_bytes_ = 0;
}

// Ticks keep to one beat, so a late one says nothing of what the loop did before it.
void PaddedLink::on_tick() {
  const Duration late = loop_.now() - next_tick_;
  next_tick_ += kTick * (1 + late / kTick);
  tick_.ring_by(next_tick_);
  gap_since_ += late;  // The missing cell may have been waiting for this loop too.
  if (!early_.empty() && loop_.now() - gap_since_ > kLongestGap) {
    begin_epoch(epoch_ + 1);
    ports_.on_broken();
  }
  send_cell(cell_bytes());
  unanswered_.push_back(sent_);
  if (unanswered_.size() > kMostUnansweredTicks) {
    unanswered_.pop_front();
    narrow_until_ = loop_.now() + kNarrowSpell;
  }
}

void PaddedLink::send_cell(size_t bytes) {
  Cell cell{epoch_, ++sent_, received_};
  size_t room = bytes - encoded_size(cell);
  while (!waiting_.empty() && room > kBytesOfEmptyPiece) {
    const ByteView rest = ByteView(waiting_.front()).subspan(offset_);
    const ByteView taken = rest.first(std::min(rest.size(), room - kBytesOfEmptyPiece));
    const bool ends = taken.size() == rest.size();
    room -= encoded_size(cell.pieces.emplace_back(ends, to_bytes(taken)));
    waiting_bytes_ -= taken.size() + (ends ? kBytesOfEmptyPiece : 0);
    offset_ = ends ? 0 : offset_ + taken.size();
    if (ends) waiting_.pop_front();
  }
  cell.padding.resize(room);
  unconfirmed_.on_sent(sent_, bytes, loop_.now());
  ports_.send_cell(encode(cell));
}

void PaddedLink::receive(ByteView bytes) {
  auto cell = decode<Cell>(bytes);
  if (!cell || cell->epoch < epoch_) return;
  if (cell->epoch > epoch_) {
    begin_epoch(cell->epoch);
    ports_.on_broken();
  }
  while (!unanswered_.empty() && unanswered_.front() <= cell->received) unanswered_.pop_front();
  unconfirmed_.on_confirmed(cell->received, loop_.now());
  admit_held();
  if (early_.empty() || cell->number == received_ + 1) gap_since_ = loop_.now();
  if (cell->number > received_) early_.emplace(cell->number, std::move(cell->pieces));
  while (const auto next = early_.extract(received_ + 1)) {
    ++received_;
    for (const Piece& piece : next.mapped()) {
      arriving_.insert(arriving_.end(), piece.bytes.begin(), piece.bytes.end());
      piece.ends ? ports_.on_frame(std::exchange(arriving_, {})) : ports_.on_receiving();
    }
  }
}

void PaddedLink::begin_epoch(uint32_t epoch) {
  epoch_ = epoch;
  waiting_.clear();
  drop_those_without_room();
  unconfirmed_ = {};
  unanswered_.clear();
  early_.clear();
  arriving_.clear();
  offset_ = waiting_bytes_ = sent_ = received_ = 0;
}

}  // namespace pledger::group
