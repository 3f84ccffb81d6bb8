// Hides from whoever watches a link between a host's machines when a member acts or receives.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/alarm.h"
#include "base/bytes.h"
#include "group/server/unconfirmed_bytes.h"

namespace pledger::group {

// It sends one *cell* of a fixed size at every tick, whether or not there is anything to say, and
// frames travel in those. Only if more is waiting than two cells hold does it all leave at once, so
// a busy spell shows, and costs no time.
//
// Cells may take several connections, since one cannot carry a busy host's log over a long way. So
// they are put back in order. If one is lost, the link *breaks* at both ends, as a connection does.
// A link that falls a second behind gets small cells for a while, or padding could crowd all else
// off it.
//
// A frame waits for all that is under way before it. So bulk enters only while the link has room,
// by what the other end has confirmed, and small frames pass it. Used from one loop.
class PaddedLink {
 public:
  static constexpr Duration kTick = std::chrono::milliseconds(20);

  struct Ports {
    std::function<void(Bytes)> send_cell;
    std::function<void(ByteView)> on_frame;
    std::function<void()> on_receiving;  // Part of a long frame has come.
    std::function<void()> on_broken;     // Frames may have been lost, either way. It goes on.
  };

  PaddedLink(Loop& loop, Ports ports, size_t cell_bytes);

  void set_cell_bytes(size_t bytes) { cell_bytes_ = bytes; }
  void send(Bytes frame);
  // For the log. These frames keep their order among themselves, and take room before other bulk.
  // One is lost if too many wait.
  void send_when_room(Bytes frame);
  void drop_those_without_room();
  bool has_room() const { return bytes_under_way() < unconfirmed_.window(); }
  size_t waiting_bytes() const { return waiting_bytes_; }
  void receive(ByteView cell);
  // For both ends, when their connections have been made anew.
  void reset();

 private:
  struct Piece {
    bool ends = false;
    Bytes bytes;
  };
  struct Cell {
    uint32_t epoch = 0;  // It rises with each break.
    uint64_t number = 0;
    uint64_t received = 0;
    std::vector<Piece> pieces;
    Bytes padding;
  };

  size_t cell_bytes() const;
  size_t bytes_under_way() const { return waiting_bytes_ + unconfirmed_.count(); }
  void admit_held();
  void on_tick();
  void send_cell(size_t bytes);
  void begin_epoch(uint32_t epoch);

  Loop& loop_;
  const Ports ports_;
  size_t cell_bytes_;
  uint32_t epoch_ = 0;
  std::deque<Bytes> waiting_;
  size_t offset_ = 0;  // Within the first of those.
  size_t waiting_bytes_ = 0;
  std::deque<Bytes> held_;  // Until there is room.
  size_t held_bytes_ = 0;
  UnconfirmedBytes unconfirmed_;
  uint64_t sent_ = 0;
  std::deque<uint64_t> unanswered_;  // The numbers of ticks' cells.
  Instant narrow_until_ = Instant::min();
  uint64_t received_ = 0;  // In order.
  std::map<uint64_t, std::vector<Piece>> early_;
  Instant gap_since_;
  Bytes arriving_;
  Instant next_tick_;
  Alarm tick_;
  Alarm burst_;
};

}  // namespace pledger::group
