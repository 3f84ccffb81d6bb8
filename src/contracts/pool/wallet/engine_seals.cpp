// What the member's rows in a seal do to its notes and books.
#include "contracts/pool/rules/pair.h"
#include "contracts/pool/rules/wire.h"
#include "contracts/pool/wallet/engine.h"
#include "contracts/pool/wallet/state_of.h"
#include "wallet/requests/authorship.h"

namespace pledger::pool {

using plan::Piece;

namespace {

// A transaction that has requests has no opening, so its first lines are theirs.
void mark_overtaken(std::span<wallet::HistoryLine> lines, std::span<const Decision> decisions) {
  for (size_t index = 0; index < decisions.size(); ++index) {
    const bool is_second = index > 0 && are_halves(decisions[index - 1], decisions[index]);
    lines[index].is_overtaken = decisions[index - size_t{is_second}].outcome == Outcome::overtaken;
  }
}

}  // namespace

std::optional<Effects> Engine::effects_of(const wallet::SealView& seal,
                                          const wallet::Finding& finding) {
  const notes::Member& self = *host_->follower().self();
  const bool is_bank = self.role == notes::Role::bank;
  const ledger::SealNumber number = seal.header.number;
  if (finding.sender == self.id) {
    auto own = read_own(*state_of(seal), *finding.key, self.id, *finding.scan, *finding.detail);
    if (!own || is_bank) return own;
    const auto sent = std::ranges::find_if(own->decisions, is_addressed);
    if (sent != own->decisions.end()) listening_->on_said(*sent->request.to, own->listens, number);
    return own;
  }
  const bool may_attach = is_bank || listening_->expects_from(finding.sender, number);
  PLEDGER_CHECK(is_bank || !may_attach || finding.detail != nullptr);
  auto got = read_itemised(*state_of(seal), *finding.key, self.id, finding.sender, *finding.scan,
                           may_attach ? finding.detail : nullptr);
  if (got && is_bank && !got->received.empty())
    listening_->on_said(finding.sender, got->listens, number);
  return got;
}

std::optional<std::vector<wallet::HistoryLine>> Engine::read(
    const wallet::SealView& seal, const wallet::Finding& finding,
    std::optional<wallet::Draft::Id> draft) {
  const MemberId self = host_->follower().self()->id;
  const std::optional<Effects> effects = effects_of(seal, finding);
  if (!effects) return std::nullopt;
  if (finding.sender == self) giving_way_->on_read(*effects, draft.has_value());
  const auto [origin, earlier_commits, earlier_refusals] =
      draft ? Sent{{wallet::Authorship::own}} : how_sent(seal, finding, *effects);
  if (draft) {
    planner_.finish({*draft});
  } else if (finding.sender == self) {
    judge_.on_surprise();
    if (origin.authorship != wallet::Authorship::own && !effects->decisions.empty())
      judge_.on_other_copys_requests();
    judge_.on_earlier_commits(earlier_commits, earlier_refusals);
  }
  open_->save_admissions();
  heed_other_store(origin, *effects, seal.header.unix_time_ms);
  remember_pairs(effects->decisions, state_of(seal)->format());
  for (const auto& [index, stamp] : effects->stamps) stamps_->on_taken(stamp);
  for (const NumberedKey& key : effects->keys) refusal_keys_->on_taken(key);
  windows_->on_read(*effects, finding.position, /*is_by_this_run=*/draft.has_value());
  if (effects->serial) lending_->on_taken(*effects->serial, effects->decisions);

  std::vector<wallet::HistoryLine> lines = lines_of(*effects);
  mark_overtaken(lines, effects->decisions);
  if (effects->serial) {
    lending_->stated_principal().mark_answers(lines, [this](const wallet::Request& failed) {
      const wallet::RecordView open = host_->find_unsealed(failed.operation, failed.ref);
      return open && is_wire(from_wallet(open->request()));
    });
  }
  LineBook& book = current_book();
  for (const OpeningLine& opening : effects->opened_lines) book.open(opening);
  const LineBook::Occasion occasion{seal.registry(), finding.scan->format, finding.position,
                                    seal.header.unix_time_ms};
  lending_->apply(occasion, lines);
  if (late_acceptances_->apply(occasion, lines, draft || !earlier_commits.empty())) {
    host_->loop().post(lifetime_.guard([this] { cancel_late_acceptances(); }));
  }
  note_corrections(lines);
  move_notes(finding.position, *effects);
  const Amount free_cash = holdings_->total().cash - book.reserve().cash;
  const Amount later_cash = replay_->payback_cash_after(effects->decisions);
  for (const std::string& ref :
       returned_cash_->apply(finding.position, lines, std::max(Amount{}, free_cash - later_cash))) {
    const wallet::RecordView repay = host_->find_unsealed(to_wallet(Operation::repay), ref);
    if (repay && repay->saved.rank) judge_.on_cash_returned(*repay->saved.rank);
  }
  lending_->follow_cash(lines, free_cash - returned_cash_->total(),
                        [this](const wallet::Request& repayment, const Place& payback) {
                          return replay_->came_after(payback, repayment);
                        });
  judge_.on_books_changed();
  return lines;
}

// The judge needs no seal for what a receipt has shown, so only the notes go ahead of the books.
// Room stays behind a row that may be a cut, or a long file would go on drawing for as long as that
// is unread. A merge has used none.
bool Engine::on_ahead(wallet::Draft::Id draft, const wallet::Finding& finding) {
  const auto has_room = [](const Output& output) { return output.balances.room > Amount{}; };
  const plan::Job& job = planner_.in_flight().at({draft});
  if (!job.items.empty() && std::ranges::any_of(job.outputs, has_room)) {
    mail_->weigh(book(), planner_);
    if (mail_->may_cut_open_requests()) return false;
  }
  const auto effects = read_own(*state_of(*host_->follower().tip()), *finding.key, finding.sender,
                                *finding.scan, *finding.detail);
  if (!effects) return false;
  planner_.on_ahead({draft});
  for (const Piece& piece : holdings_->add_ahead(finding.position, effects->notes))
    planner_.add(piece);
  return true;
}

// Another copy's row gives no ranks, since it may be older than this store's requests.
Engine::Sent Engine::how_sent(const wallet::SealView& seal, const wallet::Finding& finding,
                              const Effects& effects) const {
  std::vector<wallet::RecordView> records;
  std::vector<wallet::Rank> commits;
  std::vector<wallet::Rank> refusals;
  for (const Decision& decision : effects.decisions) {
    // Not by its content, since the ledger does not hold an acceptance's amount.
    const wallet::RecordView& record =
        records.emplace_back(host_->find_unsealed(to_wallet(decision.request)));
    if (record && record->saved.rank)
      (decision.outcome == Outcome::committed ? commits : refusals).push_back(*record->saved.rank);
  }
  if (records.empty()) return {{wallet::Authorship::unstated}};
  const wallet::Origin origin =
      wallet::origin_of(host_->key(), host_->store_id(), host_->restored_ms(),
                        finding.scan->delivery.salt, seal.header.number, records);
  if (origin.authorship != wallet::Authorship::own) return {origin};
  return {origin, std::move(commits), std::move(refusals)};
}

// A wallet that reads the ledger again, as after a recovery, has the answers already.
void Engine::heed_other_store(const wallet::Origin& origin, const Effects& effects,
                              uint64_t sealed_ms) {
  const std::vector<Decision>& decisions = effects.decisions;
  if (decisions.empty() || origin.authorship == wallet::Authorship::own) return;
  const wallet::Request first = to_wallet(decisions.front().request);
  const auto known = host_->find_record(first.operation, first.ref).value_or(nullptr);
  if (known && known->state().outcome && known->request().round >= first.round) return;
  if (origin.is_forgotten || sealed_ms <= host_->restored_ms()) open_->on_forgotten_commits();
  if (!origin.is_forgotten && origin.authorship != wallet::Authorship::unstated)
    other_copies_->on_transaction(sealed_ms);
  for (const auto& [index, stamp] : effects.stamps)
    open_->on_committed_elsewhere(decisions.at(index).request, stamp);
}

// Only before format 3 could the halves of a pair end one by one.
void Engine::remember_pairs(std::span<const Decision> decisions, ledger::Format format) {
  for (size_t index = 0; index < decisions.size(); ++index) {
    if (index == 0 || !are_halves(decisions[index - 1], decisions[index])) {
      const auto& [request, outcome] = decisions[index];
      const bool is_turned_down = outcome == Outcome::withdrawn || outcome == Outcome::rejected;
      if (request.operation == Operation::pay && is_turned_down && format >= ledger::Format::v3) {
        remember_as_single(host_->store(), to_wallet(request));
      }
      continue;
    }
    const Pair pair{to_wallet(decisions[index - 1].request), to_wallet(decisions[index].request)};
    remember_half(host_->store(), pair.draw, pair);
    remember_half(host_->store(), pair.pay, pair);
  }
}

// A bank's correction has the reference of its mistake. A cancellation is about the borrower's.
void Engine::note_corrections(std::span<const wallet::HistoryLine> lines) {
  for (const wallet::HistoryLine& line : lines) {
    if (const auto* own = std::get_if<wallet::Decision>(&line.what)) {
      if (is_correction(from_wallet(own->request.operation)))
        corrected_refs_.push_back(own->request.ref);
    } else if (const auto* got = std::get_if<wallet::Transfer>(&line.what)) {
      if (got->operation == to_wallet(Operation::cancel)) corrected_refs_.push_back(line.about);
    }
  }
}

void Engine::move_notes(ledger::Position position, const Effects& effects) {
  wallet::Follower& follower = host_->follower();
  for (const notes::PieceId& id : effects.spent) {
    if (const auto piece = holdings_->spend(id, follower)) planner_.remove(*piece);
  }
  for (const Piece& piece : holdings_->add(position, effects.notes, follower)) add_note(piece);
}

void Engine::add_note(const Piece& piece) {
  planner_.add(piece);
  if (book_->room_to_return().contains(piece.id.position)) planner_.set_aside(piece);
}

}  // namespace pledger::pool
