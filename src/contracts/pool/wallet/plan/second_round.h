// Books requests on the pieces that will exist after one round, the largest of both first.
#pragma once

#include <deque>

#include "contracts/pool/wallet/plan/draft.h"

namespace pledger::wallet::plan {

// A transaction for the next round. Pieces of one value are alike, so it names only their values.
struct Booking {
  Wave wants;
  std::vector<Amount> values;
};

// One booking is open at a time. It takes expected pieces whole, and the first round then cuts a
// note to what it still lacks.
class SecondRound {
 public:
  // `sealed` is what the first round can still cut.
  SecondRound(const Wave& wave, const Shelf& sealed, const Policy& policy);

  // Pieces whose values can no longer be chosen.
  void expect(const Shelf& coming);
  void expect(Amount value);
  // Books requests on them until one lacks something. Returns whether any request is left.
  bool book_expected();
  Amount lack() const { return lack_; }
  void feed(Amount value);

  // These concern the requests that are in no booking yet.
  size_t rows() const { return rows_.size(); }
  // The largest piece that the open booking, or one of them, could use up.
  Amount most_for_one_booking() const { return std::max(lack_, sum_of_rows(0, most_straddlers())); }
  // How many equal pieces `value` must be in for bookings to use them all up, but no more than a
  // few for each request.
  double pieces_to_absorb(Amount value) const;
  // Gives up the largest or the smallest, if it is within `value` and may share with `company`.
  std::optional<Want> take_row(const Wave& company, Amount value, bool largest);
  // Books the largest that are within `value` on the pieces of one note, and returns its value and
  // count. Round amounts can give many bookings of one sum.
  std::pair<Amount, uint16_t> book_within(Amount value);
  // Leaves the largest, worth `value`, for a later round. Returns how many pieces they would like.
  double put_off(Amount value);

  // The bookings, and the requests that have none, the largest first.
  std::pair<std::vector<Booking>, Wave> finish() &&;

 private:
  bool open_for(Amount value);
  Wave take_rows(Amount value);
  void put_back(const Wave& wants);
  std::optional<Shelf::Item> next_for_open() const;
  size_t most_straddlers() const;
  Amount sum_of_rows(size_t first, size_t count) const;

  const Shelf& sealed_;
  const Policy& policy_;
  std::deque<Want> rows_;  // The largest first.
  Amount slack_;           // What the pieces hold beyond the requests, and is not yet lost.
  Shelf expected_;
  uint64_t next_id_ = 0;
  Booking open_;
  Amount lack_;  // What it still needs.
  std::vector<Booking> bookings_;
  Wave blocked_;
};

}  // namespace pledger::wallet::plan
