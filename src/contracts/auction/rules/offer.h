// The auction's one kind of note. A bank sends it to the seller as its bid, and the seller awards
// the lot by spending it and sending the same back.
#pragma once

#include "contracts/auction/rules/lot.h"

namespace pledger::auction {

using Rate = notes::Amount;  // In hundredths of a percent, so that 4.25 reads and prints as such.
inline constexpr Rate kMaxRate{100'00};

struct Offer {
  LotId lot;
  notes::MemberId bidder = 0;
  Rate rate;
  bool operator==(const Offer&) const = default;
};

notes::Content content_of(const Offer& offer);
Offer offer_in(const notes::Content& content);

// A bid or an award, as its sender or its receiver sees it.
struct Event {
  Offer offer;
  bool is_award = false;
  std::optional<notes::HeldNote> received;
};

Event event_of(const notes::Content& content, notes::MemberId sender);

}  // namespace pledger::auction
