#include "disclosure/full_statement.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "base/overloaded.h"
#include "contracts/pool/wallet/codes.h"
#include "contracts/pool/wallet/state_of.h"
#include "disclosure/entries.h"

namespace pledger::disclosure {
namespace {

constexpr const char* kKind = "statement";

Json entry_json(const wallet::HistoryEntry& entry, const notes::Registry& registry) {
  const Overloaded fields{[&](const wallet::Decision& decision) {
                            return decision_json(pool::from_wallet(decision), registry);
                          },
                          [&](const wallet::Transfer& transfer) -> Json {
                            return {{"operation", to_string(pool::from_wallet(transfer.operation))},
                                    {"amount", to_string(transfer.amount)},
                                    {"from", registry.members().at(transfer.from).name}};
                          },
                          [&](const wallet::Opening&) -> Json {
                            return {
                                {"operation", "opening"},
                                {"amount", to_string(pool::Balances::of(entry.change).limit())}};
                          }};
  Json line = std::visit(fields, entry.what);
  line.update({{"position", entry.position},
               {"time", consortium::format_time(entry.unix_time_ms)},
               {"balances", balances_json(pool::Balances::of(entry.after))}});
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
      for (wallet::Line& line : pool::lines_of(*effects)) {
        chronicle_.add(seal.header, finding.position, std::move(line));
      }
      for (const wallet::HistoryEntry& entry : chronicle_.take()) {
        if (!is_covered) {
          ++made_.later_entries;
          continue;
        }
        if (made_.entry_count <= kMaxStatementEntries)
          made_.add_entry(entry_json(entry, seal.registry()));
        closing_ = pool::Balances::of(entry.after);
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
    if (made_.entry_count > kMaxStatementEntries) {
      return fail("too_large",
                  "the statement would have over 2,000,000 entries: name an earlier seal, or give "
                  "receipts");
    }
    made_.head =
        consortium::new_document(kKind, {{"ledger", to_hex(pool.scope().ledger)},
                                         {"member", member->name},
                                         {"seal", last_.number},
                                         {"seal_hash", to_hex(hash_of(last_))},
                                         {"time", consortium::format_time(last_.unix_time_ms)},
                                         {"closing", balances_json(closing_)}});
    return std::move(made_);
  }

 private:
  notes::ViewingKey key_;
  notes::Address address_;
  std::optional<ledger::SealNumber> through_;
  ledger::SealHeader last_;
  FullStatement made_;
  wallet::Chronicle chronicle_;
  pool::Balances closing_;
};

auto differs(const std::string& how) {
  return fail("false_statement", "the statement does not match the ledger: " + how);
}

std::vector<absl::string_view> lines_of(const FullStatement& statement) {
  std::vector<absl::string_view> lines;
  for (const std::string& part : statement.entries) {
    for (const absl::string_view line : absl::StrSplit(part, '\n', absl::SkipEmpty())) {
      lines.push_back(absl::StripSuffix(line, ","));
    }
  }
  return lines;
}

// Both were written by `add_entry`, so equal entries have equal text.
Result<> compare_entries(const FullStatement& given_statement,
                         const FullStatement& remade_statement) {
  const auto given = lines_of(given_statement);
  const auto remade = lines_of(remade_statement);
  for (size_t i = 0; i < remade.size(); ++i) {
    if (i >= given.size() || given[i] != remade[i]) {
      return differs(fmt::format("entry {} should be {}", i + 1, std::string(remade[i])));
    }
  }
  if (given.size() > remade.size())
    return differs(fmt::format("it should end after {} entries", remade.size()));
  return {};
}

// Moves the objects in `entries`, which are at this depth, out of the tree and into `statement`.
Json parse_moving_entries(std::string_view text, int entry_depth, FullStatement& statement) {
  bool is_in_entries = false;
  return document::parse_untrusted(
      text, [&](int depth, Json::parse_event_t event, const Json& parsed) {
        using enum Json::parse_event_t;
        if (event == key && depth < entry_depth) is_in_entries = parsed == "entries";
        if (!is_in_entries || event != object_end || depth != entry_depth) return true;
        statement.add_entry(parsed);
        return false;
      });
}

Result<FullStatement> with_head(FullStatement statement, Json head) {
  PLEDGER_TRY(document::check_kind(head, kKind));
  if (head["entries"] != Json::array() || !head["seal"].is_number_unsigned()) {
    return fail("bad_document", "a statement has a list of entries and the number of a seal");
  }
  head.erase("entries");
  statement.head = std::move(head);
  return statement;
}

}  // namespace

void FullStatement::add_entry(const Json& entry) {
  constexpr size_t kPartBytes = 1 << 20;
  if (entry_count++ > 0) entries.back() += ",\n";
  if (entries.empty() || entries.back().size() >= kPartBytes) entries.emplace_back();
  entries.back() += entry.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::vector<std::string> FullStatement::into_text() && {
  std::string opening = head.dump();
  opening.back() = ',';
  entries.insert(entries.begin(), opening + "\"entries\":[\n");
  entries.emplace_back("\n]}\n");
  return std::move(entries);
}

Result<FullStatement> make_statement(LedgerReader& reader, const notes::ViewingKey& key,
                                     std::optional<ledger::SealNumber> through) {
  Draft draft(key, through);
  const auto last = reader.read(
      key, [&](const wallet::SharedSeal& seal, auto findings) { draft.add(*seal, findings); });
  PLEDGER_TRY(last);
  return draft.finish(*pool::state_of(*(*last)));
}

Result<FullStatement> read_statement(std::string_view text) {
  FullStatement statement;
  Json head = parse_moving_entries(text, 2, statement);
  return with_head(std::move(statement), std::move(head));
}

Result<FullStatement> read_statement_answer(std::string_view text) {
  FullStatement statement;
  Json answer = parse_moving_entries(text, 3, statement);
  if (!answer.is_object() || !answer["later_entries"].is_number_unsigned()) {
    return fail("bad_document", "the answer holds no statement");
  }
  statement.later_entries = answer["later_entries"];
  return with_head(std::move(statement), std::move(answer["statement"]));
}

Result<> compare_statements(const FullStatement& given, const FullStatement& remade) {
  for (const char* key : {"ledger", "member", "entries", "closing", "seal", "seal_hash", "time"}) {
    if (key == std::string_view("entries")) {
      PLEDGER_TRY(compare_entries(given, remade));
    } else if (!given.head.contains(key) || given.head[key] != remade.head.at(key)) {
      return differs(fmt::format("\"{}\" should be {}", key, remade.head.at(key).dump()));
    }
  }
  if (given.head.size() != remade.head.size()) return differs("something was added to it");
  return {};
}

}  // namespace pledger::disclosure
