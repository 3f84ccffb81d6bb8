#include "contracts/pool/wallet/plan/second_round.h"

#include <algorithm>
#include <cmath>

namespace pledger::wallet::plan {
namespace {

// Pieces as small as a tiny request could be thousands, which a later request would have to merge.
constexpr size_t kMostPiecesPerRow = 2;

}  // namespace

SecondRound::SecondRound(const Wave& wave, const Shelf& sealed, const Policy& policy)
    : sealed_(sealed),
      policy_(policy),
      rows_(wave.begin(), wave.end()),
      slack_(sealed.total() - sum_of(wave)) {
  std::ranges::stable_sort(rows_, std::greater{}, &Want::amount);
}

void SecondRound::expect(const Shelf& coming) {
  expected_ = coming;
  slack_ += coming.total();
}

// No transaction has this slot, so the id is no coming piece's.
void SecondRound::expect(Amount value) {
  expected_.put({value, {next_id_++, ledger::kNotesPerTx}});
}

bool SecondRound::book_expected() {
  while (!expected_.empty()) {
    if (lack_ == Amount{}) {
      if (rows_.empty()) break;
      const Amount value = expected_.take(expected_.largest()).value;
      if (open_for(value)) feed(value);
    } else if (const auto item = next_for_open()) {
      feed(expected_.take(*item).value);
    } else {
      break;
    }
  }
  return lack_ > Amount{} || !rows_.empty();
}

// The fewest of the largest requests that use the piece up, or else as many as may share.
bool SecondRound::open_for(Amount value) {
  while (lack_ < value && open_.wants.size() < policy_.max_requests()) {
    // The last position must be left for the top-up, unless there is none.
    const bool is_last = open_.wants.size() + 1 == kMaxInputs;
    const auto want = take_row(open_.wants, is_last ? value - lack_ : notes::kMaxAmount, true);
    if (!want) break;
    lack_ += open_.wants.emplace_back(*want).amount;
  }
  if (value - lack_ <= std::max(slack_, Amount{})) return true;
  // Its change would come too late for the rest. Once sealed, it can be cut in another fit.
  put_back(std::exchange(open_.wants, {}));
  lack_ = {};
  put_off(value);
  return false;
}

std::optional<Shelf::Item> SecondRound::next_for_open() const {
  const size_t used = open_.wants.size() + open_.values.size() + 1;
  if (used > kPositions) return expected_.largest_up_to(lack_);  // It is too late anyway.
  const size_t left = kPositions - used;
  const bool is_needed = sealed_.sum_of_largest((left + 1) * kPositions) < lack_;
  const auto enough = expected_.smallest_from(lack_);
  if (is_needed && enough && enough->value - lack_ <= slack_) return enough;
  const auto item = expected_.largest_up_to(lack_);
  if (!item) return item;
  const Amount reach =
      std::max(sealed_.sum_of_largest(left * kPositions), expected_.sum_of_largest(left));
  return is_needed || lack_ - item->value <= reach ? item : std::nullopt;
}

void SecondRound::feed(Amount value) {
  open_.values.push_back(value);
  slack_ -= value - std::min(lack_, value);
  lack_ -= std::min(lack_, value);
  if (lack_ > Amount{}) return;
  Booking booking = std::exchange(open_, {});
  if (booking.wants.size() + booking.values.size() <= kPositions) {
    return bookings_.push_back(std::move(booking));
  }
  blocked_.insert(blocked_.end(), booking.wants.begin(), booking.wants.end());
}

double SecondRound::pieces_to_absorb(Amount value) const {
  if (value <= lack_ || rows_.empty()) return 1;
  const size_t group = most_straddlers();
  Amount least = sum_of_rows(0, group);
  Amount sum = least;
  for (size_t first = group; sum < expected_.total() + value && first + group <= rows_.size();
       first += group) {
    sum += least = sum_of_rows(first, group);
  }
  const auto most = static_cast<double>(kMostPiecesPerRow * rows_.size());
  return std::min(std::ceil(real(value) / real(least)), most);
}

std::optional<Want> SecondRound::take_row(const Wave& company, Amount value, bool largest) {
  if (rows_.empty()) return std::nullopt;
  const Want want = largest ? rows_.front() : rows_.back();
  const bool may_share = company.empty() || (company.front().operation == want.operation &&
                                             company.front().to == want.to);
  if (!may_share || want.amount > value) return std::nullopt;
  largest ? rows_.pop_front() : rows_.pop_back();
  return want;
}

Wave SecondRound::take_rows(Amount value) {
  Wave wants;
  while (wants.size() < policy_.max_requests()) {
    const auto want = take_row(wants, value - sum_of(wants), true);
    if (!want) break;
    wants.push_back(*want);
  }
  return wants;
}

void SecondRound::put_back(const Wave& wants) {
  rows_.insert(rows_.begin(), wants.begin(), wants.end());
}

std::pair<Amount, uint16_t> SecondRound::book_within(Amount value) {
  Wave wants = take_rows(value);
  const Amount piece = sum_of(wants);
  Amount booked;
  uint16_t count = 0;
  for (; !wants.empty() && sum_of(wants) == piece && count < policy_.max_pieces_in_note; ++count) {
    booked += piece;
    bookings_.push_back({std::move(wants), {piece}});
    wants = take_rows(std::min(piece, value - booked));
  }
  put_back(wants);
  return {booked, count};
}

double SecondRound::put_off(Amount value) {
  double pieces = 0;
  for (; value > Amount{} && !rows_.empty(); rows_.pop_front()) {
    value -= blocked_.emplace_back(rows_.front()).amount;
    pieces += pieces_for(rows_.front(), policy_);
  }
  return pieces;
}

std::pair<std::vector<Booking>, Wave> SecondRound::finish() && {
  blocked_.insert(blocked_.end(), open_.wants.begin(), open_.wants.end());
  blocked_.insert(blocked_.end(), rows_.begin(), rows_.end());
  std::ranges::stable_sort(blocked_, std::greater{}, &Want::amount);
  return {std::move(bookings_), std::move(blocked_)};
}

size_t SecondRound::most_straddlers() const {
  const bool is_alone = !rows_.empty() && rows_.front().to;
  return is_alone ? 1 : std::min(kMaxInputs - 1, policy_.max_requests());
}

Amount SecondRound::sum_of_rows(size_t first, size_t count) const {
  Amount sum;
  for (size_t row = first; row < std::min(first + count, rows_.size()); ++row) {
    sum += rows_[row].amount;
  }
  return sum;
}

}  // namespace pledger::wallet::plan
