#include "contracts/pool/wallet/payments.h"

#include <ranges>

#include "contracts/pool/rules/batch.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kOpenTable = "open_payments.1";          // By place.
constexpr std::string_view kDecidedTable = "decided_payments.1";    // By place.
constexpr std::string_view kObjectedTable = "objected_payments.1";  // By the first one's place.
// A key for each filter that a payment passes, and no value.
constexpr std::string_view kIndexTable = "payment_index.1";

Bytes key_of(const Place& place) { return wallet::ordered_key(place.position, place.index); }

// The store lists keys in rising order, so the place is inverted to have the newest first.
struct IndexKey {
  PaymentFilter filter;
  uint64_t position = 0;
  uint8_t index = 0;

  Place place() const { return {~__builtin_bswap64(position), uint8_t(~index)}; }
};

Bytes index_key(const PaymentFilter& filter, const Place& place) {
  return encode(IndexKey{filter, __builtin_bswap64(~place.position), uint8_t(~place.index)});
}

// Its keys under one status, or under none.
std::array<Bytes, 2> index_keys(const Payment& payment, std::optional<PaymentStatus> status) {
  return {index_key({payment.is_received, status, std::nullopt}, payment.place),
          index_key({payment.is_received, status, payment.counterparty()}, payment.place)};
}

}  // namespace

std::string_view to_string(PaymentStatus status) {
  constexpr std::array<std::string_view, 4> kNames{"awaiting", "returning", "accepted", "returned"};
  return kNames.at(static_cast<size_t>(status));
}

std::string_view to_string(Objection objection) {
  constexpr std::array kNames{"over_line", "stopped", "over_tenor", "expired", "cancelled"};
  return kNames.at(static_cast<size_t>(objection));
}

std::string in_words(Objection objection) {
  constexpr std::array kWords{"it was over the line", "the line was stopped",
                              "it was due later than the line's tenor allows",
                              "the line had expired", "its acceptance was cancelled"};
  return kWords.at(static_cast<size_t>(objection));
}

std::optional<Objection> objection_of_terms(const CreditLine& line, std::optional<Date> due,
                                            uint64_t unix_time_ms) {
  if (!line.terms) return std::nullopt;
  if (line.terms->has_expired(unix_time_ms)) return Objection::expired;
  if (due > line.terms->latest_due(unix_time_ms).value_or(kLastDate)) return Objection::over_tenor;
  return std::nullopt;
}

Payment Payment::before(uint64_t unix_ms) const {
  Payment then = *this;
  if (cancelled_ms >= unix_ms) {
    then.status = PaymentStatus::accepted;
    then.objection.reset();
    then.cancelled_ms.reset();
  }
  return then;
}

bool PaymentFilter::accepts(const Payment& payment) const {
  return payment.is_received == is_received && status.value_or(payment.status) == payment.status &&
         counterparty.value_or(payment.counterparty()) == payment.counterparty();
}

Result<> Payments::load() {
  const auto saved = store_.list_as<Payment>(kOpenTable);
  const auto objections = store_.list_as<Objected>(kObjectedTable);
  PLEDGER_TRY(saved);
  PLEDGER_TRY(objections);
  for (const Payment& payment : *saved) open_.emplace_hint(open_.end(), payment.place, payment);
  // Where one range is within another, the inner one came first, and it begins later.
  for (const Objected& objected : std::views::reverse(*objections)) {
    for (auto& [place, payment] : std::ranges::subrange(open_.lower_bound(objected.first),
                                                        open_.upper_bound(objected.last))) {
      if (payment.line != objected.line || payment.status != PaymentStatus::awaiting) continue;
      payment.status = PaymentStatus::returning;
      payment.objection = objected.objection;
    }
    rewriting_.push_back({objected, objected.first});
  }
  if (!rewriting_.empty()) rewrite_later();
  return {};
}

void Payments::put(const Payment& payment) {
  if (const auto earlier = open_.extract(payment.place)) {
    // Its row may not have been rewritten since it was objected to.
    for (const PaymentStatus status : {PaymentStatus::awaiting, earlier.mapped().status}) {
      for (Bytes& key : index_keys(payment, status)) store_.erase(kIndexTable, key);
    }
    store_.erase(kOpenTable, key_of(payment.place));
  } else if (payment.cancelled_ms) {
    for (Bytes& key : index_keys(payment, PaymentStatus::accepted)) store_.erase(kIndexTable, key);
  } else {
    for (Bytes& key : index_keys(payment, std::nullopt)) store_.put(kIndexTable, key, {});
  }
  save(payment);
  if (payment.is_open()) open_.emplace(payment.place, payment);
}

void Payments::save(const Payment& payment) {
  for (Bytes& key : index_keys(payment, payment.status)) store_.put(kIndexTable, key, {});
  store_.put(payment.is_open() ? kOpenTable : kDecidedTable, key_of(payment.place),
             encode(payment));
}

void Payments::object_to(std::span<const Place> places, Objection objection) {
  if (places.empty()) return;
  auto next = open_.begin();
  for (const Place& place : places) {
    if (next == open_.end() || next->first != place) next = open_.find(place);
    next->second.status = PaymentStatus::returning;
    next++->second.objection = objection;
  }
  const Objected objected{open_.at(places.front()).line, places.front(), places.back(), objection};
  store_.put(kObjectedTable, key_of(objected.first), encode(objected));
  rewriting_.push_back({objected, objected.first});
  if (rewriting_.size() == 1) store_.is_full() ? rewrite_later() : rewrite_some();
}

void Payments::rewrite_some() {
  for (size_t rows = 0; rows < Slicer::kRows && !rewriting_.empty(); ++rows) {
    auto& [objected, next] = rewriting_.front();
    const auto found = open_.lower_bound(next);
    if (found == open_.end() || found->first > objected.last) {
      store_.erase(kObjectedTable, key_of(objected.first));
      rewriting_.pop_front();
      continue;
    }
    const auto& [place, payment] = *found;
    next = {place.position, uint8_t(place.index + 1)};
    if (payment.line != objected.line) continue;
    for (Bytes& key : index_keys(payment, PaymentStatus::awaiting)) store_.erase(kIndexTable, key);
    save(payment);
  }
  if (!rewriting_.empty()) rewrite_later();
}

void Payments::rewrite_later() {
  store_.in_next_slice(lifetime_.guard([this] { rewrite_some(); }));
}

Result<std::optional<Payment>> Payments::find(const Place& place) const {
  if (const auto found = open_.find(place); found != open_.end()) return found->second;
  return store_.get_as<Payment>(kDecidedTable, key_of(place));
}

bool Payments::was_accepted(const Place& place) const {
  constexpr size_t kMostKnown = 16'384;
  if (known_as_accepted_.contains({place.position, place.index})) return true;
  const std::optional<Payment> payment = find(place).value_or(std::nullopt);
  if (!payment) return true;
  if (payment->before(0).status != PaymentStatus::accepted) return false;
  if (known_as_accepted_.size() == kMostKnown) known_as_accepted_.clear();
  known_as_accepted_.emplace(place.position, place.index);
  return true;
}

Result<std::optional<Payment>> Payments::find(ledger::Position position,
                                              const std::string& ref) const {
  if (searched_.next.position != position) searched_ = {.next = {position}};
  if (searched_.places.contains(ref)) return find(searched_.places.at(ref));
  // Releases take indexes too, so a gap is not the end.
  for (Place place = searched_.next; place.index < kMaxRequestsPerTx; ++place.index) {
    auto payment = find(place);
    PLEDGER_TRY(payment);
    if (!*payment) continue;
    searched_.places.emplace((*payment)->ref, place);
    searched_.next.index = place.index + 1;
    if ((*payment)->ref == ref) return payment;
  }
  return std::nullopt;
}

std::vector<Payment> Payments::list_open(const PaymentFilter& filter, std::optional<Place> before,
                                         size_t most) const {
  std::vector<Payment> payments;
  auto next = std::reverse_iterator(before ? open_.lower_bound(*before) : open_.end());
  for (; next != open_.rend() && payments.size() < most; ++next) {
    if (filter.accepts(next->second)) payments.push_back(next->second);
  }
  return payments;
}

Result<std::vector<Payment>> Payments::list(const PaymentFilter& filter,
                                            std::optional<Place> before, size_t most) const {
  // The index lags behind an objection.
  if (filter.status && *filter.status <= PaymentStatus::returning)
    return list_open(filter, before, most);
  const Bytes prefix = encode(filter);
  Bytes first = before ? index_key(filter, *before) : prefix;
  std::vector<Payment> payments;
  while (true) {
    first.push_back(0);
    const auto keys = store_.saved_keys(kIndexTable, first, most);
    PLEDGER_TRY(keys);
    for (const Bytes& key : *keys) {
      if (!wallet::has_prefix(key, prefix) || payments.size() == most) return payments;
      auto payment = decode<IndexKey>(key).and_then([&](auto read) { return find(read.place()); });
      PLEDGER_TRY(payment);
      // Its status may have changed since the index was written out.
      if (*payment && filter.accepts(**payment)) payments.push_back(std::move(**payment));
    }
    if (keys->size() < most || payments.size() == most) return payments;
    first = keys->back();
  }
}

Result<> Payments::erase_saved() {
  return store_.clear({kOpenTable, kDecidedTable, kObjectedTable, kIndexTable});
}

}  // namespace pledger::pool
