// The reference model's rules: what a party's balances and lines make of one request at a time.
// They are written from the manual, and share no code with the wallet.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "contracts/pool/rules/place.h"
#include "contracts/pool/rules/request.h"

namespace pledger::reference {

using notes::Amount;
using notes::MemberId;
using pool::Operation;
using pool::Outcome;
using pool::Place;

inline constexpr std::array kMemberNames{"alder", "birch", "cedar", "mill", "press"};
inline MemberId member_named(std::string_view name) {
  return std::ranges::find(kMemberNames, name) - kMemberNames.begin();
}
constexpr bool is_bank(MemberId member) { return member < 3; }

// A request of the party, or one that another member addressed to it.
struct Deed {
  Operation operation{};
  Amount amount;
  MemberId other = 0;
  bool is_received = false;
  Place payment;         // Of the payment to a bank that it makes or answers.
  bool is_pair = false;  // The payment of a draw-and-pay.
  bool draws = false;    // A pair's, unless it uses the cash that came back.
};

struct Line {
  Amount limit;
  Amount paid_out;
  Amount awaiting;
  Amount cut;
  Amount written_off;
  bool is_stopped = false;
  auto operator<=>(const Line&) const = default;

  Amount available() const;
  Amount unused() const;
  Amount room_kept_for_cut() const { return std::min(cut, unused()); }
};

struct Payment {
  MemberId other = 0;
  bool is_received = false;
  Amount amount;
  Amount counted;  // In its line's `awaiting`.
  bool is_returning = false;
  auto operator<=>(const Payment&) const = default;
};

struct Books {
  Amount room;
  Amount drawn;
  Amount cash;
  Amount room_to_return;
  bool is_of_bank = false;
  bool is_frozen = false;
  std::array<Line, kMemberNames.size()> lent{};
  std::array<Line, kMemberNames.size()> borrowed{};
  std::map<Place, Payment> undecided;
  std::map<Place, Payment> accepted_late;  // They were returning, and must be cancelled.
  auto operator<=>(const Books&) const = default;

  Amount free_room() const;
  Amount free_cash() const;
  bool is_returning(const Place& payment) const;

  // Every true reason to refuse one of the party's own requests. With none, it must commit.
  std::set<Outcome> objections(const Deed& deed) const;
  // Those of them that the ledger enforces too. It knows nothing of lines and reserves.
  std::set<Outcome> objections_of_ledger(const Deed& deed) const;
  // How much of a payment or a release its line would take. The rest comes back.
  Amount taken(const Deed& deed) const;
  void commit(const Deed& deed, Amount taken);
};

}  // namespace pledger::reference
