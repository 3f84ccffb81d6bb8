#include "contracts/pool/api/hub/recognition.h"

#include "contracts/pool/api/hub/invoice_names.h"
#include "contracts/pool/api/plugin.h"
#include "crypto/hash.h"

namespace pledger::hub {
namespace {

using iso20022::ListedMovement;
using iso20022::Movement;

constexpr std::string_view kAliasesTable = "hub_entry_aliases.1";
constexpr std::string_view kItemisedTable = "hub_itemised_sums.1";  // Their dates, by their ids.

std::string entry_id(const auto&... values) {
  return short_id(kEntryPrefix,
                  crypto::hash<std::array<uint8_t, 32>>("pledger.hub.entry", values...));
}

// A bank may leave any field out of one of its files.
bool differ(const std::string& one, const std::string& other) {
  return !one.empty() && !other.empty() && iso20022::plain_id(one) != iso20022::plain_id(other);
}

std::vector<std::string> invoices_of(const Movement& movement) {
  std::vector<std::string> names;
  names.reserve(movement.invoices.size());
  for (const iso20022::Invoice& invoice : movement.invoices) names.push_back(invoice.names.front());
  return names;
}

bool differ_in_what_they_pay(const Movement& one, const Movement& other) {
  const bool have_texts = !one.remittance.empty() && !other.remittance.empty();
  const bool have_invoices = !one.invoices.empty() && !other.invoices.empty();
  if (have_texts && !is_one_text(one.remittance, other.remittance)) return true;
  if (have_invoices) return invoices_of(one) != invoices_of(other);
  if (have_texts) return false;
  const auto all_of = [](const Movement& it) {
    return it.remittance.empty() ? invoices_of(it) : it.remittance;
  };
  return !all_of(one).empty() && !all_of(other).empty() && !is_one_text(all_of(one), all_of(other));
}

bool contradict(const Movement& one, const Movement& other) {
  const bool have_own_refs = one.bank_refs.size() > 1 && other.bank_refs.size() > 1;
  return one.date != other.date || differ(one.ids.uetr, other.ids.uetr) ||
         differ(one.ids.end_to_end, other.ids.end_to_end) ||
         differ(one.ids.instruction, other.ids.instruction) ||
         !iso20022::may_be_one_account(one.party_account, other.party_account) ||
         (have_own_refs && one.bank_refs[0] != other.bank_refs[0]) ||
         differ_in_what_they_pay(one, other);
}

std::tuple<bool, std::string, std::string> list_of(const ListedMovement& movement) {
  return {movement.is_in_a_notification, movement.statement, movement.page};
}

}  // namespace

std::string id_of_its_sum(const Movement& part) {
  if (!part.sum) return "";
  const iso20022::Sum& sum = *part.sum;
  return entry_id(entry_id(part.account, sum.is_credit, sum.is_reversal, sum.money), sum.bank_ref);
}

// A statement's id does not tell what it lists. Some banks give all their statements one id, and
// any may issue one again with a correction.
void Recognition::note_listed(const ListedMovement& movement) {
  Traces::ListId& list = lists_[list_of(movement)];
  const auto hash = crypto::hash<std::array<uint8_t, 32>>(
      "pledger.hub.list", list, movement.is_in_a_notification, movement.page, movement.entry_ref,
      movement.transaction_id, static_cast<const Movement&>(movement));
  list = decode<uint64_t>(ByteView(hash).first(sizeof(uint64_t))).value();
}

Result<std::optional<Recognition::Finding>> Recognition::recognise(const ListedMovement& movement) {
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
  finding.list = lists_.at(list_of(movement));
  if (movement.is_booked) PLEDGER_TRY(note_sighting(finding, identity, movement));
  return finding;
}

Result<> Recognition::note_sighting(const Finding& finding, const Identity& identity,
                                    const ListedMovement& movement) {
  auto sightings = finding.is_known ? traces_.sightings_of(finding.entry.id) : Sightings();
  PLEDGER_TRY(sightings);
  std::optional<Sighting>& sighting = sightings->at(movement.is_in_a_notification ? 1 : 0);
  if (sighting) return {};
  sighting = {movement.statement, movement.page, movement.entry_ref, movement.transaction_id,
              identity.particulars};
  traces_.note_sighting(finding.entry.id, movement, finding.list, *sightings);
  return {};
}

Result<Verdict> Recognition::doubt_about(const Traces::Credit& credit) {
  return traces_.doubt_about(credit, [&](const std::string& other) {
    return listed_.contains({credit.movement.statement, other});
  });
}

// An entry keeps its id from a notification to a statement, and from pending to booked.
Recognition::Identity Recognition::identify(const ListedMovement& movement) {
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

Result<std::optional<BankEntry>> Recognition::find_by_any_id(const std::string& id) const {
  if (auto entry = find(id); !entry || *entry) return entry;
  const auto alias = hub_.context.wallet.store().get_as<std::string>(kAliasesTable, encode(id));
  PLEDGER_TRY(alias);
  return *alias ? find(**alias) : std::nullopt;
}

// A restored store may lack the entry, and then has only its paybacks from the ledger.
Result<std::optional<BankEntry>> Recognition::find(const std::string& id,
                                                   const ListedMovement& movement) {
  if (auto entry = find_by_any_id(id); !entry || *entry) return entry;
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
  return traces_.note_paybacks_of(id).map([&] { return std::optional(std::move(entry)); });
}

// Only the same statement again, or another kind of file, may say more or less of a wire.
Result<bool> Recognition::is_the_same(const BankEntry& known, const Identity& identity,
                                      const ListedMovement& movement) const {
  if (contradict(*known.movement(), movement) || listed_.contains({movement.statement, known.id}))
    return false;
  return traces_.sightings_of(known.id).map([&](const Sightings& sightings) {
    for (const std::optional<Sighting>& one : sightings) {
      if (one && differ(one->transaction_id, movement.transaction_id)) return false;
    }
    const std::optional<Sighting>& before = sightings.at(movement.is_in_a_notification ? 1 : 0);
    if (!before) return true;
    if (differ(before->entry_ref, movement.entry_ref)) return false;
    const bool is_that_statement =
        !movement.statement.empty() && before->statement == movement.statement;
    return is_that_statement ? !differ(before->page, movement.page)
                             : before->particulars == identity.particulars;
  });
}

// An id that another wire has taken is replaced: first by one for its day, since some banks'
// references are unique only within a day, then by one for its particulars, and then by one for its
// place in its file.
Result<std::optional<BankEntry>> Recognition::find_same(Identity& identity,
                                                        const ListedMovement& movement) {
  constexpr int kReplacementsWithoutPlace = 2;
  for (std::string& id : identity.ids) {
    for (int replaced = 0;; ++replaced) {
      auto known = find(id, movement);
      PLEDGER_TRY(known);
      if (!*known) break;
      const Movement& before = *(*known)->movement();
      if (!before.is_booked || !movement.is_booked) return known;
      const Result<bool> is_it = is_the_same(**known, identity, movement);
      PLEDGER_TRY(is_it);
      if (*is_it) return known;
      id = replaced < kReplacementsWithoutPlace
               ? entry_id(id, before.date != movement.date ? movement.date : identity.particulars)
               : entry_id(id, identity.particulars, movement.page, movement.entry_ref,
                          movement.transaction_id);
      identity.doubt = {"maybe_a_repeat",
                        "The bank gave the same reference and amount to the entry " + (*known)->id +
                            " of " + before.date + "."};
    }
  }
  return std::nullopt;
}

Result<bool> Recognition::is_itemised(const Identity& identity,
                                      const ListedMovement& movement) const {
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
  auto sum = find_by_any_id(id);
  PLEDGER_TRY(sum);
  const std::string& its_id = *sum ? (*sum)->id : id;
  const auto paybacks = paybacks_of(hub_.context, its_id);
  PLEDGER_TRY(paybacks);
  hub_.context.wallet.store().put(kItemisedTable, encode(id), encode(part.date));
  last_sum_ = {id, std::nullopt};
  if (!paybacks->all.empty() || unsaved_.contains(its_id)) {
    last_sum_.second = {"maybe_a_repeat", "It is a part of the entry " + its_id +
                                              ", which may have been booked as a whole."};
  } else if (*sum && (*sum)->movement()->date == part.date) {
    (*sum)->reason = {};
    hub_.entries.put(**sum, std::exchange((*sum)->stage, EntryStage::matched));
  }
  return last_sum_.second;
}

}  // namespace pledger::hub
