#include "disclosure/full_statement.h"

#include <fmt/format.h>

#include "base/overloaded.h"
#include "consortium/times.h"
#include "disclosure/entries.h"
#include "wallet/history.h"

namespace pledger::disclosure {
namespace {

constexpr const char* kKind = "statement";

Json entry_json(const wallet::HistoryEntry& entry, const notes::Registry& registry) {
  const Overloaded fields{
      [&](const pool::Decision& decision) { return decision_json(decision, registry); },
      [&](const pool::Transfer& transfer) -> Json {
        return {{"operation", to_string(transfer.operation)},
                {"amount", to_string(transfer.amount)},
                {"from", registry.members().at(transfer.from).name}};
      },
      [&](const wallet::Opening&) -> Json {
        return {{"operation", "opening"}, {"amount", to_string(entry.change.limit())}};
      }};
  Json line = std::visit(fields, entry.what);
  line.update({{"position", entry.position},
               {"time", consortium::format_time(entry.unix_time_ms)},
               {"balances", balances_json(entry.after)}});
  return line;
}

// Gathers a statement seal by seal.
class Draft {
 public:
  Draft(const notes::ViewingKey& key, std::optional<ledger::SealNumber> through)
      : key_(key), address_(address_of(key)), through_(through) {}

  void add(const wallet::SealView& seal, std::span<const wallet::Finding> findings) {
    const bool is_covered = !through_ || seal.header.number <= *through_;
    if (is_covered) last_ = seal.header;
    for (const wallet::Finding& finding : findings) {
      const auto effects = read_effects(seal, finding, key_);
      if (!effects) continue;
      for (const auto& entry :
           wallet::entries_of(*effects, finding.position, seal.header.unix_time_ms, closing_)) {
        if (!is_covered) {
          ++later_entries_;
          continue;
        }
        entries_.push_back(entry_json(entry, seal.pool->registry()));
        closing_ = entry.after;
      }
    }
  }

  Result<FullStatement> finish(const pool::State& pool) {
    const notes::Member* member = pool.registry().find(address_);
    // Under another exchange key, what others sent to the member would be missing.
    if (member == nullptr || member->keys != public_keys(key_)) {
      return fail("not_a_member", "this is not the viewing key of any member of this ledger");
    }
    if (through_ && last_.number != *through_)
      return fail("not_found", "the ledger has no such seal");
    Json document =
        consortium::new_document(kKind, {{"ledger", to_hex(pool.scope().ledger)},
                                         {"member", member->name},
                                         {"seal", last_.number},
                                         {"seal_hash", to_hex(hash_of(last_))},
                                         {"time", consortium::format_time(last_.unix_time_ms)},
                                         {"closing", balances_json(closing_)}});
    document["entries"] = std::move(entries_);
    return FullStatement{std::move(document), later_entries_};
  }

 private:
  notes::ViewingKey key_;
  notes::Address address_;
  std::optional<ledger::SealNumber> through_;
  ledger::SealHeader last_;
  Json entries_ = Json::array();
  pool::Balances closing_;
  size_t later_entries_ = 0;
};

auto differs(const std::string& how) {
  return fail("false_statement", "the statement does not match the ledger: " + how);
}

Result<> compare_entries(const Json& given, const Json& remade) {
  for (size_t i = 0; i < remade.size(); ++i) {
    if (i >= given.size() || given[i] != remade[i]) {
      return differs(fmt::format("entry {} should be {}", i + 1, remade[i].dump()));
    }
  }
  if (given.size() > remade.size())
    return differs(fmt::format("it should end after {} entries", remade.size()));
  return {};
}

}  // namespace

Result<FullStatement> make_statement(LedgerReader& reader, const notes::ViewingKey& key,
                                     std::optional<ledger::SealNumber> through) {
  Draft draft(key, through);
  const auto last = reader.read(
      key, [&](const wallet::SharedSeal& seal, auto findings) { draft.add(*seal, findings); });
  PLEDGER_TRY(last);
  return draft.finish(*(*last)->pool);
}

Result<ledger::SealNumber> seal_of_statement(const Json& document) {
  return consortium::read_document(document, kKind, [&] {
    consortium::list_in(document, "entries");
    return consortium::number_in(document, "seal");
  });
}

Result<> compare_statements(const Json& given, const Json& remade) {
  PLEDGER_TRY(seal_of_statement(given));
  for (const char* key : {"ledger", "member", "entries", "closing", "seal", "seal_hash", "time"}) {
    if (key == std::string_view("entries")) {
      PLEDGER_TRY(compare_entries(given[key], remade.at(key)));
    } else if (!given.contains(key) || given[key] != remade.at(key)) {
      return differs(fmt::format("\"{}\" should be {}", key, remade.at(key).dump()));
    }
  }
  if (given.size() != remade.size()) return differs("something was added to it");
  return {};
}

}  // namespace pledger::disclosure
