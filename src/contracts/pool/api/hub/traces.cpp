#include "contracts/pool/api/hub/traces.h"

#include <fmt/format.h>

#include "contracts/pool/rules/wire.h"
#include "contracts/pool/wallet/codes.h"
#include "crypto/hash.h"

namespace pledger::hub {
namespace {

using iso20022::ListedMovement;
using notes::Amount;

// By a name, a day or an amount, a list and an entry.
constexpr std::string_view kTracesTable = "hub_traces.1";
constexpr std::string_view kSightingsTable = "hub_sightings.1";  // By the entry.
// One row, with no key: the number up to which every entry has its traces.
constexpr std::string_view kTracedTable = "hub_entries_traced.1";

// A trace's kind is that of the file in which its entry has not been seen, or one of these.
constexpr uint8_t kForAnyFile = 2;
constexpr uint8_t kForClerks = 3;
constexpr uint8_t kForReversals = 4;
constexpr Traces::ListId kNoList = 0;

// A credit is in its party's group, and in the group of all.
constexpr const char* kNoParty = "";
constexpr const char* kAnyParty = "*";

// A file may give only the end of an account's number, or none of it.
std::string group_of(const std::string& account) {
  constexpr size_t kLastBytes = 6;
  return account.size() < kLastBytes ? kNoParty : account.substr(account.size() - kLastBytes);
}

uint64_t name_of(const auto&... values) {
  const auto hash = crypto::hash<std::array<uint8_t, 32>>("pledger.hub.trace", values...);
  return decode<uint64_t>(ByteView(hash).first(sizeof(uint64_t))).value();
}

// The days within a week of any one lie in two such periods.
int period_of(pool::Date day) { return day.days / (2 * kDaysApart); }

// One wire keeps these in every file. The last stands for all that its payer has said of it.
std::vector<uint64_t> ids_of(const ListedMovement& movement) {
  std::vector<uint64_t> names;
  std::vector<std::string> ids = movement.bank_refs;
  ids.insert(ids.end(), {movement.transaction_id, movement.ids.uetr});
  for (const std::string& id : ids) {
    if (!id.empty()) names.push_back(name_of(kForAnyFile, id));
  }
  names.push_back(name_of(kForAnyFile, movement.date, movement.money, movement.party_account,
                          movement.ids.end_to_end, movement.remittance, movement.invoices));
  return names;
}

std::string all_text_of(const iso20022::Movement& movement) {
  std::string text;
  for (const iso20022::Invoice& invoice : movement.invoices) text += invoice.names.front();
  for (const std::string& line : movement.remittance) text += line;
  return iso20022::plain_id(text);
}

std::vector<Amount> own_sums_of(const ListedMovement& movement) {
  std::vector<Amount> sums{amount_of(movement.money).value_or(Amount())};
  if (const auto gross = movement.gross ? amount_of(*movement.gross) : std::nullopt)
    sums.push_back(*gross);
  return sums;
}

std::vector<Amount> sums_of(const ListedMovement& movement) {
  std::vector<Amount> sums = own_sums_of(movement);
  if (const auto whole = movement.whole ? amount_of(*movement.whole) : std::nullopt)
    sums.push_back(*whole);
  return sums;
}

bool are_any_alike(std::span<const Amount> sums, std::span<const Amount> others) {
  const auto are_alike = [](Amount sum, Amount other) { return NearAmounts(sum).has(other); };
  return std::ranges::find_first_of(sums, others, are_alike) != sums.end();
}

}  // namespace

NearAmounts::NearAmounts(Amount amount) {
  constexpr Amount kMostCharges{100'00};
  constexpr int64_t kShareOfCharges = 50;
  const Amount slack = std::min(kMostCharges, Amount{amount.cents / kShareOfCharges});
  least = amount - slack;
  most = amount + slack;
}

Result<bool> Traces::catch_up() {
  const auto traced = store_.get_as<uint64_t>(kTracedTable, {});
  PLEDGER_TRY(traced);
  const auto entries = hub_.entries.newest(std::nullopt, untraced_before_, Slicer::kRows);
  PLEDGER_TRY(entries);
  for (const BankEntry& entry : *entries) {
    if (entry.number <= traced->value_or(0)) return false;
    untraced_before_ = entry.number;
    const iso20022::Movement* movement = entry.movement();
    const auto sightings = sightings_of(entry.id);
    PLEDGER_TRY(sightings);
    if (!movement || !movement->is_booked || (*sightings)[0] || (*sightings)[1]) continue;
    if (movement->is_credit) {
      leave(trace_of(entry.id, {*movement}), {*movement}, kNoList, *sightings);
      PLEDGER_TRY(note_paybacks_of(entry.id));
    } else if (entry.stage != EntryStage::matched && entry.order.empty()) {
      note_debit(entry.id, {*movement});
    }
  }
  return !entries->empty();
}

Result<> Traces::note_caught_up() {
  return hub_.entries.newest(std::nullopt, INT64_MAX, 1).map([this](const auto& last) {
    if (!last.empty()) store_.put(kTracedTable, {}, encode(last.front().number));
  });
}

Result<Sightings> Traces::sightings_of(const std::string& entry) const {
  return store_.get_as<Sightings>(kSightingsTable, encode(entry)).map([](auto&& saved) {
    return saved.value_or(Sightings());
  });
}

void Traces::note_sighting(const std::string& entry, const ListedMovement& movement, ListId list,
                           const Sightings& sightings) {
  store_.put(kSightingsTable, encode(entry), encode(sightings));
  if (movement.is_credit) leave(trace_of(entry, movement), movement, list, sightings);
}

void Traces::note_debit(const std::string& entry, const ListedMovement& debit) {
  const Trace trace = trace_of(entry, debit);
  leave(trace, debit, kNoList, {});
  if (debit.sum) put(name_of(kForAnyFile, debit.sum->bank_ref), trace.day.days, kNoList, trace);
  if (trace.role != Trace::Role::reversal) return;
  for (const Amount sum : trace.sums)
    put(name_of(kForReversals, sum), trace.day.days, kNoList, trace);
}

void Traces::note_paybacks(const std::string& entry, std::span<const wallet::Request> paybacks) {
  Amount whole;
  for (const wallet::Request& one : paybacks) whole += whole_sum_of(pool::from_wallet(one));
  for (const wallet::Request& one : paybacks) {
    const pool::Date day = day_of(hub_.context, one);
    for (const Amount sum : std::set{whole, whole_sum_of(pool::from_wallet(one))}) {
      put(name_of(kForClerks, std::to_string(one.to.value()), period_of(day)), sum.cents, kNoList,
          {entry, Trace::Role::credit, day, {sum}});
    }
  }
}

Result<> Traces::note_paybacks_of(const std::string& entry) {
  return paybacks_of(hub_.context, entry).map([&](const Paybacks& paybacks) {
    note_paybacks(entry, paybacks.requests());
  });
}

Traces::Trace Traces::trace_of(const std::string& entry, const ListedMovement& movement) const {
  const bool reverses = movement.is_reversal || movement.may_be_a_reversal;
  const pool::Date today = pool::date_at(hub_.context.loop.unix_time_ms(), {});
  // A reversal keeps the parties of what it reverses, so its creditor may be the bank itself.
  return {entry,
          movement.is_credit ? Trace::Role::credit
          : reverses         ? Trace::Role::reversal
                             : Trace::Role::debit,
          pool::parse_date(movement.date).value_or(today),
          sums_of(movement),
          reverses && !movement.is_credit ? "" : movement.party_account,
          movement.ids.uetr,
          iso20022::plain_id(movement.ids.end_to_end)};
}

void Traces::leave(const Trace& trace, const ListedMovement& movement, ListId list,
                   const Sightings& sightings) {
  for (const uint64_t name : ids_of(movement)) put(name, trace.day.days, list, trace);
  std::vector<std::string> groups;
  if (movement.is_credit || !trace.party.empty()) groups.push_back(group_of(trace.party));
  if (movement.is_credit) groups.emplace_back(kAnyParty);
  for (const uint8_t kind : {0, 1}) {
    if (sightings.at(kind)) continue;
    if (!movement.ids.end_to_end.empty())
      put(name_of(kind, movement.ids.end_to_end), trace.day.days, list, trace);
    for (const std::string& group : groups) {
      for (const Amount sum : own_sums_of(movement))
        put(name_of(kind, group, period_of(trace.day)), sum.cents, list, trace);
    }
  }
}

void Traces::put(uint64_t name, uint64_t place, ListId list, const Trace& trace) {
  store_.put(kTracesTable, encode(name, __builtin_bswap64(place), list, trace.entry),
             encode(trace));
}

void Traces::add_ranges_near(Amount sum, pool::Date day, uint8_t kind, const std::string& group,
                             std::vector<Range>& ranges) {
  const NearAmounts near(sum);
  for (const int period : std::set{period_of(day + -kDaysApart), period_of(day + kDaysApart)}) {
    ranges.push_back({name_of(kind, group, period), static_cast<uint64_t>(near.least.cents),
                      static_cast<uint64_t>(near.most.cents)});
  }
}

// The surest links come first.
std::vector<Traces::Range> Traces::ranges_for(const ListedMovement& credit, const Trace& own) {
  const uint8_t kind = credit.is_in_a_notification ? 1 : 0;
  const uint64_t first_day = (own.day + -kDaysApart).days;
  std::vector<Range> ranges;
  const auto add_id = [&](uint64_t name, Link link) {
    const bool is_a_uetr = name == name_of(kForAnyFile, own.uetr);
    ranges.push_back({name, is_a_uetr ? 0 : first_day, INT32_MAX, link});
  };
  for (const uint64_t name : ids_of(credit)) add_id(name, Link::id);
  if (!credit.ids.end_to_end.empty())
    add_id(name_of(kind, credit.ids.end_to_end), Link::end_to_end);
  if (credit.sum) add_id(name_of(kForAnyFile, credit.sum->bank_ref), Link::id_of_its_entry);
  const std::string group = group_of(own.party);
  for (const Amount sum : own.sums) {
    ranges.push_back(
        {name_of(kForReversals, sum), first_day, (own.day + kDaysApart).days, Link::reversed_sum});
    add_ranges_near(sum, own.day, kind, kNoParty, ranges);
    add_ranges_near(sum, own.day, kind, group == kNoParty ? kAnyParty : group, ranges);
  }
  return ranges;
}

Result<Traces::Fit> Traces::fit_of(const Credit& asked, const Trace& own, const Trace& other,
                                   Link link, IsListedToo is_listed_too) const {
  if (other.role != Trace::Role::credit) return fit_of_debit(own, other, link);
  if (link == Link::id_of_its_entry) return Fit::is_another;  // Recognition compares those.
  if (link == Link::id)
    return is_listed_too(other.entry) ? Fit::is_another : fit_of_credit(own, other, true);
  const Result<Sightings> seen = sightings_of(other.entry);
  PLEDGER_TRY(seen);
  if (seen->at(asked.movement.is_in_a_notification ? 1 : 0)) return Fit::is_spent;
  Result<Fit> fit = fit_of_credit(own, other, link == Link::end_to_end);
  if (fit != Fit::may_be_it || link == Link::end_to_end) return fit;
  return pays_other_loans(asked, other.entry).map([](bool does) {
    return does ? Fit::is_another : Fit::may_be_it;
  });
}

Result<Traces::Fit> Traces::fit_of_debit(const Trace& own, const Trace& debit, Link link) const {
  if (link == Link::reversed_sum) {
    return hub_.entries.find(debit.entry).map([](const std::optional<BankEntry>& entry) {
      const bool is_dealt_with = entry && entry->stage == EntryStage::dismissed;
      return is_dealt_with ? Fit::is_spent : Fit::may_be_it;
    });
  }
  const bool share_a_uetr = !own.uetr.empty() && own.uetr == debit.uetr;
  const bool may_take_it =
      link == Link::like_sum
          ? own.party == debit.party && std::abs(own.day - debit.day) <= kDaysApart
          : share_a_uetr || debit.role == Trace::Role::reversal ||
                are_any_alike(own.sums, debit.sums);
  return may_take_it ? Fit::may_be_it : Fit::is_another;
}

Result<Traces::Fit> Traces::fit_of_credit(const Trace& own, const Trace& other,
                                          bool share_an_id) const {
  if (other.entry == own.entry) return Fit::is_another;
  if (!own.uetr.empty() && !other.uetr.empty())
    return own.uetr == other.uetr ? Fit::may_be_it : Fit::is_another;
  // An older network cuts the payer's own id short.
  const bool differ_in_ids = !share_an_id && !own.end_to_end.starts_with(other.end_to_end) &&
                             !other.end_to_end.starts_with(own.end_to_end);
  if (differ_in_ids || std::abs(own.day - other.day) > kDaysApart ||
      !iso20022::may_be_one_account(own.party, other.party))
    return Fit::is_another;
  return hub_.entries.find(other.entry).map([](const std::optional<BankEntry>& entry) {
    const bool has_parts = entry && entry->stage == EntryStage::matched;  // They stand for it.
    return has_parts ? Fit::is_another : Fit::may_be_it;
  });
}

// A text that was cut short may name another loan than the whole, so neither may contain the other.
Result<bool> Traces::pays_other_loans(const Credit& credit, const std::string& entry) const {
  if (credit.loans.empty()) return false;
  const auto other = hub_.entries.find(entry);
  PLEDGER_TRY(other);
  if (!*other || !(*other)->decided_by.empty()) return false;
  const std::string text = all_text_of(credit.movement);
  const std::string its_text = all_text_of(*(*other)->movement());
  if (text.find(its_text) != text.npos || its_text.find(text) != text.npos) return false;
  return paybacks_of(hub_.context, entry).map([&](const Paybacks& paybacks) {
    const std::set<pool::Place> loans = loans_of(paybacks.requests());
    return !loans.empty() && std::ranges::find_first_of(loans, credit.loans) == loans.end();
  });
}

Result<Traces::Search> Traces::seek(wallet::Store& store, const Range& range, ListId passed_over,
                                    Judge judge) {
  constexpr size_t kRowsAtOnce = 16;
  constexpr size_t kMostJudged = 1'000;
  constexpr size_t kBytesToList = 3 * sizeof(uint64_t);
  wallet::KeyRange keys{encode(range.name, __builtin_bswap64(range.first)),
                        encode(range.name, __builtin_bswap64(range.last + 1))};
  for (size_t judged = 0;;) {
    const auto rows = store.range(kTracesTable, keys, kRowsAtOnce);
    PLEDGER_TRY(rows);
    for (const wallet::Row& row : *rows) {
      const ByteView head = ByteView(row.key).first(kBytesToList);
      if (passed_over != kNoList && decode<ListId>(head.last(sizeof(ListId))) == passed_over) {
        keys.first.assign(head.begin(), head.end());
        keys.first.push_back(UINT8_MAX);
        continue;
      }
      keys.pass(row.key);
      Result<Trace> trace = decode<Trace>(row.value);
      const Result<Fit> fit = trace.and_then(judge);
      PLEDGER_TRY(fit);
      if (*fit == Fit::is_spent) store.erase(kTracesTable, row.key);
      if (*fit == Fit::may_be_it) return Search{std::move(*trace)};
      if (*fit == Fit::is_another && ++judged == kMostJudged) return Search{.has_given_up = true};
    }
    if (rows->size() < kRowsAtOnce) return Search();
  }
}

Result<Verdict> Traces::doubt_about(const Credit& asked, IsListedToo is_listed_too) {
  const Trace own = trace_of(asked.entry, asked.movement);
  for (const Range& range : ranges_for(asked.movement, own)) {
    const Result<Search> search = seek(store_, range, asked.list, [&](const Trace& other) {
      return fit_of(asked, own, other, range.link, is_listed_too);
    });
    PLEDGER_TRY(search);
    if (search->has_given_up) {
      return Error{"maybe_a_repeat",
                   "It shares a reference, or its payer and a like sum, with too many entries for "
                   "the wallet to compare."};
    }
    if (!search->found) continue;
    const Trace& other = *search->found;
    const std::string name = fmt::format("{} of {}, for {}", other.entry, to_string(other.day),
                                         to_string(other.sums.at(0)));
    if (other.role != Trace::Role::credit)
      return Error{"reversal", "The debit " + name + ", may take it back."};
    return Error{"maybe_a_repeat", "It may be the same wire as the entry " + name + "."};
  }
  return std::nullopt;
}

Result<> Traces::check_is_not_booked(const Context& context, const wallet::Request& typed) {
  if (!is_a_wire_back(typed)) return {};
  const pool::Date day = day_of(context, typed);
  std::vector<Range> ranges;
  add_ranges_near(whole_sum_of(pool::from_wallet(typed)), day, kForClerks,
                  std::to_string(*typed.to), ranges);
  for (const Range& range : ranges) {
    const Result<Search> search =
        seek(context.wallet.store(), range, kNoList, [&](const Trace& other) -> Result<Fit> {
          if (std::abs(day - other.day) > kDaysApart) return Fit::is_another;
          return paybacks_of(context, other.entry).map([](const Paybacks& paybacks) {
            return paybacks.standing > Amount() ? Fit::may_be_it : Fit::is_another;
          });
        });
    PLEDGER_TRY(search);
    if (search->has_given_up) {
      return fail("lookalike",
                  "statements have booked too many like sums of this borrower's to compare: look "
                  "at their entries, or state that this one is different");
    }
    if (!search->found) continue;
    const Trace& other = *search->found;
    return fail("lookalike",
                fmt::format("this may be the wire of {} on {} that the statement's entry {} has "
                            "booked: look at that entry, or state that this one is different",
                            to_string(other.sums.at(0)), to_string(other.day), other.entry));
  }
  return {};
}

}  // namespace pledger::hub
