#include "contracts/pool/api/hub/recognition.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include "contracts/pool/api/plugin.h"
#include "crypto/hash.h"

namespace pledger::hub {
namespace {

using iso20022::Movement;

constexpr std::string_view kAliasesTable = "hub_entry_aliases.1";
constexpr std::string_view kItemisedTable = "hub_itemised_sums.1";  // Their dates, by their ids.

std::string entry_id(const auto&... values) {
  return short_id(kEntryPrefix,
                  crypto::hash<std::array<uint8_t, 32>>("pledger.hub.entry", values...));
}

// A bank may leave a text out of one of its files, cut it short or put its own codes around it.
bool may_be_one_text(const std::string& one, const std::string& other) {
  constexpr size_t kShortestCut = 16;  // No network has a shorter field.
  std::string shorter = iso20022::plain_id(one);
  std::string longer = iso20022::plain_id(other);
  if (shorter.size() > longer.size()) shorter.swap(longer);
  const size_t at = longer.find(shorter);
  return shorter.empty() ||
         (at != longer.npos &&
          (shorter.size() >= kShortestCut || !absl::ascii_isdigit(longer[at + shorter.size()])));
}

bool may_be_one_wire(const Movement& one, const Movement& other) {
  const auto both = [&](auto text_of) { return may_be_one_text(text_of(one), text_of(other)); };
  return both([](const Movement& it) { return it.ids.uetr; }) &&
         both([](const Movement& it) { return it.ids.end_to_end; }) &&
         both([](const Movement& it) { return it.party_account; }) &&
         both([](const Movement& it) { return absl::StrJoin(it.remittance, ""); }) &&
         both([](const Movement& it) {
           return it.invoices.empty() ? "" : it.invoices[0].names[0];
         }) &&
         both([](const Movement& it) { return it.bank_refs.size() < 2 ? "" : it.bank_refs[0]; });
}

// A reversal may repeat any of the references of what it reverses.
std::vector<std::string> traces_of(const Movement& movement) {
  std::vector<std::string> traces = movement.bank_refs;
  traces.insert(traces.end(), {movement.ids.uetr, movement.ids.end_to_end});
  std::erase(traces, "");
  for (std::string& trace : traces) trace = entry_id(movement.account, movement.money, trace);
  return traces;
}

}  // namespace

std::string id_of_its_sum(const Movement& part) {
  if (!part.sum) return "";
  const iso20022::Sum& sum = *part.sum;
  return entry_id(entry_id(part.account, sum.is_credit, sum.is_reversal, sum.money), sum.bank_ref);
}

Recognition::Recognition(Hub& hub, std::span<const Movement> movements) : hub_(hub) {
  for (const Movement& one : movements) {
    if (one.is_reversal && one.is_booked && !one.is_credit)
      std::ranges::move(traces_of(one), std::inserter(reversed_, reversed_.end()));
  }
}

bool Recognition::is_taken_back(const Movement& credit) const {
  return !reversed_.empty() && std::ranges::any_of(traces_of(credit), [&](const auto& trace) {
    return reversed_.contains(trace);
  });
}

Result<std::optional<Recognition::Finding>> Recognition::recognise(const Movement& movement) {
  Identity identity = identify(movement);
  auto known = find_same(identity, movement);
  PLEDGER_TRY(known);
  const Result<bool> has_parts = *known ? false : is_itemised(identity, movement);
  PLEDGER_TRY(has_parts);
  if (*has_parts) return std::nullopt;
  const auto doubt = itemise(movement);
  PLEDGER_TRY(doubt);
  const bool is_known = known->has_value();
  Finding finding{std::move(*known).value_or(BankEntry{.id = identity.ids.front()}), is_known,
                  *doubt ? *doubt : identity.doubt};
  const std::string& own = finding.entry.id;
  if (movement.is_booked) listed_.emplace(movement.statement, own);
  for (const std::string& id : identity.ids) {
    if (id != own) hub_.context.wallet.store().put(kAliasesTable, encode(id), encode(own));
  }
  return finding;
}

// An entry keeps its id from a notification to a statement, and from pending to booked.
Recognition::Identity Recognition::identify(const Movement& movement) {
  const std::string kind =
      entry_id(movement.account, movement.is_credit, movement.is_reversal, movement.money);
  Identity identity{.particulars =
                        entry_id(kind, movement.date, movement.bank_refs, movement.ids,
                                 movement.party_account, movement.remittance, movement.invoices)};
  for (const std::string& ref : movement.bank_refs) identity.ids.push_back(entry_id(kind, ref));
  if (!movement.ids.uetr.empty()) identity.ids.push_back(entry_id(kind, movement.ids.uetr));
  if (identity.ids.empty()) {
    identity.ids = {entry_id(identity.particulars, movement.statement)};
    identity.doubt = {
        "no_reference",
        "The bank gives it no reference, so the wallet cannot tell it from a repeat."};
  }
  const uint32_t earlier =
      occurrences_[entry_id(identity.particulars, movement.statement, movement.is_booked)]++;
  if (earlier == 0) return identity;
  for (std::string& id : identity.ids) id = entry_id(id, earlier);
  if (!identity.doubt)
    identity.doubt = {"maybe_a_repeat", "Its statement has another entry with the same reference."};
  return identity;
}

Result<std::optional<BankEntry>> Recognition::find(const std::string& id) const {
  const auto unsaved = unsaved_.find(id);
  if (unsaved != unsaved_.end()) return *unsaved->second;
  return hub_.entries.find(id);
}

// A restored store may lack the entry, and then has only its paybacks from the ledger.
Result<std::optional<BankEntry>> Recognition::find(const std::string& id,
                                                   const Movement& movement) {
  if (auto entry = find(id); !entry || *entry) return entry;
  const auto alias = hub_.context.wallet.store().get_as<std::string>(kAliasesTable, encode(id));
  PLEDGER_TRY(alias);
  if (auto entry = *alias ? find(**alias) : std::nullopt; !entry || *entry) return entry;
  const auto paybacks = movement.is_credit ? paybacks_of(hub_.context, id) : Paybacks();
  PLEDGER_TRY(paybacks);
  if (paybacks->all.empty()) return std::nullopt;
  const wallet::Request& first = paybacks->all.front().request;
  Movement as_booked = movement;
  if (const auto day = pool::unpack_details(first.details).value().value_date)
    as_booked.date = to_string(*day);
  BankEntry entry{.id = id,
                  .what = std::move(as_booked),
                  .read_ms = hub_.context.loop.unix_time_ms(),
                  .borrower = service::engine_of(hub_.context).name_of(first.to.value())};
  follow_paybacks(hub_, entry, *paybacks);
  return entry;
}

// An id that another wire has taken is replaced: first by one for its day, since some banks'
// references are unique only within a day, and then by one for its particulars.
Result<std::optional<BankEntry>> Recognition::find_same(Identity& identity,
                                                        const Movement& movement) {
  constexpr int kMostReplacements = 2;
  for (std::string& id : identity.ids) {
    for (int replaced = 0;; ++replaced) {
      auto known = find(id, movement);
      PLEDGER_TRY(known);
      if (!*known) break;
      const Movement& before = *(*known)->movement();
      if (!before.is_booked || !movement.is_booked || replaced == kMostReplacements) return known;
      if (before.date == movement.date && may_be_one_wire(before, movement) &&
          !listed_.contains({movement.statement, (*known)->id})) {
        return known;
      }
      id = entry_id(id, before.date != movement.date ? movement.date : identity.particulars);
      identity.doubt = {"maybe_a_repeat",
                        "The bank gave the same reference and amount to the entry " + (*known)->id +
                            " of " + before.date + "."};
    }
  }
  return std::nullopt;
}

Result<bool> Recognition::is_itemised(const Identity& identity, const Movement& movement) const {
  const bool has_details = !movement.party_account.empty() || !movement.ids.end_to_end.empty();
  if (has_details && !movement.is_lump) return false;
  for (const std::string& id : identity.ids) {
    const auto date = hub_.context.wallet.store().get_as<std::string>(kItemisedTable, encode(id));
    PLEDGER_TRY(date);
    if (*date == movement.date) return true;
  }
  return false;
}

// A statement often has only the sum of what a notification lists. Only one of them may be booked.
Result<std::optional<Error>> Recognition::itemise(const Movement& part) {
  if (!part.sum || !part.is_booked) return std::nullopt;
  const std::string id = id_of_its_sum(part);
  if (id == last_sum_.first) return last_sum_.second;
  auto sum = find(id);
  const auto paybacks = paybacks_of(hub_.context, id);
  PLEDGER_TRY(sum);
  PLEDGER_TRY(paybacks);
  hub_.context.wallet.store().put(kItemisedTable, encode(id), encode(part.date));
  last_sum_ = {id, std::nullopt};
  if (!paybacks->all.empty() || unsaved_.contains(id)) {
    last_sum_.second = {"maybe_a_repeat",
                        "It is a part of the entry " + id + ", which has paybacks."};
  } else if (*sum && (*sum)->movement()->date == part.date) {
    (*sum)->reason = {};
    hub_.entries.put(**sum, std::exchange((*sum)->stage, EntryStage::matched));
  }
  return last_sum_.second;
}

}  // namespace pledger::hub
