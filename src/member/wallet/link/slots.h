// Fetches rows for a light wallet, one in each slot: a row that it wants, or else a decoy. The
// slots come at random times, which nothing that the wallet owns, sends or awaits can move. They
// hurry only for reasons that a relay knows: the wallet has started, many seals have gone by
// without them, or the ledger has more rows than they could fetch for a busy exporter.
#pragma once

#include "wallet/link/client.h"

namespace pledger::wallet {

// How many slots this growth of the ledger calls for. journal/how-fast-slots-go.md has the reasons.
double slots_owed_for(uint64_t seals, uint64_t rows, size_t exporters);

// A decoy is checked and tried again as a wanted row is, so no server can tell the two apart by
// failing. Used from one loop.
class Slots {
 public:
  static constexpr Duration kShortestGap = std::chrono::milliseconds(500);
  static constexpr Duration kLongestGap = std::chrono::seconds(1);
  static constexpr int kHurry = 4;  // While they hurry, gaps are this many times shorter.

  // Gets a wanted row once it has proved itself. It is then wanted no longer.
  using OnRow = Callback<ledger::Position, const protocol::Fetched&>;

  Slots(Loop& loop, Client& client, OnRow on_row);

  // The newest certified seal that the wallet has read, with its tree and count of exporters.
  void follow(ledger::SealNumber seal, const ledger::Frontier& frontier, size_t exporters);
  // For a wallet that has just started, and so may lack some of its own transactions.
  void hurry();
  void want(ledger::Position position, bool goes_first);
  // The next batch leaves out the rows from `end` on. Only the last call counts, or frequent
  // requests would have the rows fetched in order.
  void need_before(ledger::Position end);
  void forget(ledger::Position first, ledger::Position end);

  // The oldest position that validators say they serve. One of them cannot raise it.
  ledger::Position served_from() const;

 private:
  struct Errand {
    bool is_decoy = false;
    bool goes_first = false;
    uint32_t tries = 0;
    Instant due_at = Instant::min();
  };
  struct Sent {
    ledger::Position position = 0;
    uint32_t route = 0;
    uint32_t validator = 0;
  };
  struct Silences {
    uint32_t in_a_row = 0;
    Instant last;
  };
  // The operators through whose relays a validator has failed since it last answered, and when.
  using Failures = std::map<std::string, Instant>;

  void await_slot();
  void use_slot();
  std::optional<ledger::Position> due_errand();
  ledger::Position draw_decoy(ledger::Position first_new) const;
  uint32_t draw_validator() const;
  uint32_t draw_route() const;
  void note_silence(const Sent& sent);
  void note_answer(const Sent& sent);
  void on_reply(const Sent& sent, const std::optional<protocol::Fetched>& fetched);
  bool is_proved(ledger::Position position, const protocol::Fetched& fetched) const;

  Loop& loop_;
  Client& client_;
  OnRow on_row_;
  std::deque<ledger::Cover> trees_;  // The last few, since a validator may be behind the wallet.
  ledger::SealNumber seal_ = 0;
  double owed_ = 0;  // Slots that the ledger's growth has called for, and that are still to come.
  bool was_answered_ = false;
  std::optional<ledger::Position> end_at_last_slot_;
  std::map<ledger::Position, Errand> errands_;
  ledger::Position last_of_batch_ = 0;
  ledger::Position last_of_batch_before_ = 0;
  ledger::Position needed_end_ = 0;
  Instant batch_may_grow_until_ = Instant::min();
  std::map<uint32_t, Failures> failures_;  // By validator.
  std::vector<Silences> silences_;         // By route.
  Hearsay<ledger::Position> served_from_;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
