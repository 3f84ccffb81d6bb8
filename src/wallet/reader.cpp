#include "wallet/reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "wallet/history/own_rows.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kUnreadableTable = "unreadable_rows";  // By position.

}  // namespace

Result<> Reader::open(Storage& storage, Outbox& outbox, const Follower& follower) {
  outbox_ = &outbox;
  follower_ = &follower;
  const auto newest = storage.history({.limit = 1}).and_then(from_rows);
  PLEDGER_TRY(newest);
  if (!newest->empty()) history_ = HistoryBuilder(newest->front().after);
  return parts_.store.list_as<ledger::Position>(kUnreadableTable).map([&](const auto& positions) {
    if (!positions.empty()) stop_at(positions.front());
  });
}

void Reader::on_seal(const SealView& seal, std::span<const Finding> findings) {
  if (parts_.turning_back.rereads_to()) return read_again(seal, findings);
  if (seal.header.end > seal.tree.first()) parts_.book.on_new_root(seal.header.number);
  for (const auto& contract : parts_.contracts) contract->on_seal(seal);
  for (const Finding& finding : findings) {
    std::vector<HistoryLine> lines = read(seal, finding);
    const Book::Source source = source_of(seal, finding, lines);
    if (source.origin.is_forgotten && parts_.observers.on_forgotten)
      parts_.observers.on_forgotten(finding.position);
    for (HistoryLine& line : lines) {
      HistoryEntry& entry = history_.add(seal.header, finding.position, std::move(line));
      if (const auto* decision = std::get_if<Decision>(&entry.what))
        settle(seal, *decision, source, entry);
    }
  }
  record_history(seal);
  const bool has_requests = !parts_.book.pending().empty();
  if (has_requests || !findings.empty()) outbox_->wake();
}

std::vector<HistoryLine> Reader::read(const SealView& seal, Finding finding) {
  const bool is_own = finding.sender == follower_->self()->id;
  const auto made =
      is_own ? outbox_->on_sealed(finding.scan->leaf, finding.position) : std::nullopt;
  if (made) {
    finding.detail = &made->detail;
  } else if (is_own) {
    PLEDGER_CHECK(finding.detail != nullptr);
    outbox_->drop_rivals(finding.detail->nullifiers);
  }
  for (const auto& contract : parts_.contracts) {
    if (made && made->contract != contract.get()) continue;
    auto lines = contract->read(seal, finding, made ? std::optional(made->draft) : std::nullopt);
    if (!lines) continue;
    if (is_own && !lines->empty()) {
      OwnRows{seal.header.unix_time_ms, *finding.scan, *finding.detail}.save(parts_.store,
                                                                             finding.position);
    }
    return std::move(*lines);
  }
  // Any contract can copy a tag, so most such rows mean nothing. But the relations of this
  // wallet's contracts derive the tag from the sender's key, so such a row is the member's.
  const auto is_named = [&](const auto& contract) {
    const Vocabulary& words = contract->vocabulary();
    return words.id == finding.detail->contract ||
           std::ranges::count(words.earlier_ids, finding.detail->contract) > 0;
  };
  if (is_own && std::ranges::any_of(parts_.contracts, is_named)) {
    parts_.store.put(kUnreadableTable, ordered_key(finding.position), encode(finding.position));
    stop_at(finding.position);
  }
  return {};
}

// The book and the history have all this, and marks, which have no operations, keep nothing of it.
void Reader::read_again(const SealView& seal, std::span<const Finding> findings) {
  for (const auto& contract : parts_.contracts) contract->on_seal(seal);
  for (const Finding& finding : findings) {
    for (const auto& contract : parts_.contracts) {
      if (!contract->vocabulary().operations.empty() && contract->read(seal, finding, {})) break;
    }
  }
  if (seal.header.number < parts_.turning_back.rereads_to()->number) return;
  parts_.turning_back.on_reread(seal);
  parts_.reopen();
}

// The row may answer a pending request. Under a later root the ledger would take that one again.
void Reader::stop_at(ledger::Position position) {
  if (fault_) return;
  fault_ = {"unreadable_row",
            "this wallet cannot read its member's transaction at position " +
                std::to_string(position) +
                ", so it makes no more; restore it from its seed with the newest release"};
  spdlog::error("{}", fault_->message);
  outbox_->stop();
}

Book::Source Reader::source_of(const SealView& seal, const Finding& finding,
                               std::span<const HistoryLine> lines) const {
  std::vector<RecordView> entries;
  for (const HistoryLine& line : lines) {
    const auto* decision = std::get_if<Decision>(&line.what);
    if (decision != nullptr) entries.push_back(parts_.book.find_unsealed(decision->request));
  }
  return {finding.scan->leaf,
          origin_of(parts_.host.key(), parts_.host.store_id(), finding.scan->delivery.salt,
                    seal.header.number, entries),
          finding.position, seal.header.unix_time_ms};
}

void Reader::settle(const SealView& seal, const Decision& decision, const Book::Source& source,
                    HistoryEntry& entry) {
  const SharedRecord record = parts_.book.find_unsealed(decision.request);
  if (record) outbox_->drop_rival(*record);
  if (!parts_.losses.all().empty()) {
    parts_.losses.on_sealed(decision.request, ledger::epoch_start_of(seal.fields).epoch);
    // No clerk is named, so none is told to act a second time.
    if (record && parts_.book.clerk_acts_on(decision) &&
        parts_.losses.may_have_acted_on(decision.request, entry.about)) {
      record->saved.state.clerk = kUnknownClerk;
    }
  }
  RequestState state = parts_.book.archive(decision, source);
  if (record) {
    parts_.contracts[parts_.catalogue.index_of_contract(decision.request.operation)]->on_settled(
        *record);
  }
  entry.clerk = std::move(state.clerk);
  entry.approver = std::move(state.approver);
  entry.declined_by = std::move(state.declined_by);
}

void Reader::record_history(const SealView& seal) {
  std::vector<HistoryEntry> entries = history_.take();
  if (entries.empty()) return;
  for (const HistoryEntry& entry : entries) parts_.store.append(to_row(entry, seal.registry()));
  if (!parts_.observers.on_history) return;
  parts_.loop.post(lifetime_.guard([this, entries = std::move(entries)] {
    for (const HistoryEntry& entry : entries) parts_.observers.on_history(entry);
  }));
}

}  // namespace pledger::wallet
