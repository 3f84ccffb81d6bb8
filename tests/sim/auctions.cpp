#include "sim/auctions.h"

#include <algorithm>

#include "notes/boxes.h"
#include "sim/senders.h"

namespace pledger::sim {
namespace {

constexpr Duration kAuctionGap = 150ms;

struct OnLedger {
  MemberId member = 0;
  wallet::Decision decision;
  ledger::Position position = 0;
  bool sends_a_note = false;
};

std::vector<OnLedger> read_moves(const Founding& founding, const std::vector<ledger::Seal>& seals) {
  const Senders senders(founding);
  std::vector<OnLedger> moves;
  for (const ledger::Seal& seal : seals) {
    const size_t rows = seal.scan.rows.size();
    for (size_t row = 0; row < rows; ++row) {
      if (seal.detail.rows[row].contract != auction::contract()) continue;
      const Sender* sender = senders.of(seal.scan.rows[row]);
      if (sender == nullptr) continue;
      const notes::OwnRecord own =
          open_own({founding.id, auction::contract()}, founding.last_pool->registry(), sender->key,
                   sender->member, seal.scan.rows[row], seal.detail.rows[row])
              .value()
              .record;
      moves.push_back({sender->member, decode_versioned<wallet::Decision>(1, own.memo).value(),
                       seal.header.end - rows + row, own.sent.has_value()});
    }
  }
  return moves;
}

// Whether the outcome is the one that the lot's earlier moves and the suspensions call for.
bool is_right(const OnLedger& move, std::span<const OnLedger> earlier, const auction::Lot& lot,
              const FinalLedger& final) {
  const auto& [request, outcome] = move.decision;
  const auto committed = [&](wallet::Operation operation) -> size_t {
    return std::ranges::count_if(earlier, [&](const OnLedger& other) {
      const auto& [made, given] = other.decision;
      return made.operation == operation && made.ref == request.ref &&
             given == wallet::Outcome::committed;
    });
  };
  const bool is_closed = committed(auction::kClose) > 0;
  const bool is_full = committed(auction::kBid) >= lot.max_bids;
  const bool is_suspended = final.is_suspended(move.member, move.position);
  const bool is_winner_suspended = request.operation == auction::kClose && request.to &&
                                   final.is_suspended(*request.to, move.position);
  if (outcome == auction::kClosed) return is_closed;
  if (outcome == auction::kFull) return is_full;
  if (outcome == auction::kSuspended) return is_suspended;
  if (outcome == auction::kWinnerSuspended) return is_winner_suspended;
  if (outcome != wallet::Outcome::committed) return outcome == wallet::Outcome::rejected;
  return !is_suspended && !is_winner_suspended && !is_closed &&
         (request.operation != auction::kBid || !is_full);
}

}  // namespace

void Auctions::schedule(Duration span) {
  Dice& dice = world_.dice;
  for (int invoice = 0; invoice < 3; ++invoice) {
    const auction::Lot& lot =
        lots_.emplace_back(auction::Lot{static_cast<MemberId>(dice.below(kMembers)),
                                        fmt::format("LOT-{}", invoice),
                                        {1000 + invoice},
                                        dice.any_of({1U, 2U})});
    const Duration listed = dice.up_to(span / 3);
    for (Office& office : offices_) {
      if (office.member() == lot.seller) {
        const auto bank = static_cast<MemberId>(dice.below(kBanks));
        add(office, list_request(lot), listed);
        add(office, close_request(lot, dice.one_in(3) ? std::nullopt : std::optional(bank)),
            listed + dice.up_to(span));
      } else if (office.member() < kBanks) {
        add(office, bid_request(lot, {dice.any_of({300, 425})}), listed + dice.up_to(span / 3));
      }
    }
  }
  for (Office& office : offices_) {
    office.on_proved = [this, &office](const ledger::Statement& statement) {
      if (statement.contract == auction::contract() && world_.dice.one_in(2)) crash_soon(office);
    };
  }
}

void Auctions::add(Office& office, wallet::Request request, Duration delay) {
  Move& move = moves_.emplace_back(Move{&office, std::move(request)});
  world_.scheduler.after(delay, [this, &move] { keep_attending(move); });
}

void Auctions::keep_attending(Move& move) {
  if (move.is_over) return;
  move.office->with_ready_wallet([this, &move](wallet::Wallet& wallet) { attend(move, wallet); });
  world_.scheduler.after(kAuctionGap, [this, &move] { keep_attending(move); });
}

// A saved move is entered again only after a restore: the wallet has promised it an outcome.
void Auctions::attend(Move& move, wallet::Wallet& wallet) {
  if (move.is_over) return;
  const auto state = wallet.find(move.request.operation, move.request.ref).value();
  if (state && state->outcome) {
    move.answer = state;
    move.is_over = true;
  } else if (state && state->is_held) {
    const std::array restated{state->request};
    // A full disk refuses either, and the next look tries again.
    (void)(world_.dice.one_in(3) ? wallet.decline(restated, wallet::Outcome::rejected, "approver")
                                 : wallet.approve(restated, "approver"));
  } else if (!state) {
    world_.report.require(move.saved_at != move.office->restores(), Promise::saved_is_kept,
                          "a saved move of an auction is gone");
    wallet::Order order = order_of(move.request, "clerk");
    order.needs_approval = world_.dice.one_in(3);
    const auto on_saved = [&move, at = move.office->restores()](const auto&) {
      move.saved_at = at;
    };
    // In the storm, what the move waits for may yet come: the contract, the lot, or a bid.
    move.is_over = !wallet.enter(std::move(order), {.saved = on_saved}) && world_.is_calm;
  }
}

void Auctions::crash_soon(Office& office) {
  world_.scheduler.after(1ms + world_.dice.up_to(30ms), [this, &office] {
    if (world_.is_calm) return;
    ++world_.report[Count::auction_crashes];
    office.stop(world_.dice.one_in(2));
    world_.scheduler.after(world_.dice.up_to(300ms), [&office] { office.start(); });
  });
}

bool Auctions::is_idle() const { return std::ranges::all_of(moves_, &Move::is_over); }

void Auctions::check_against(const std::vector<ledger::Seal>& seals, const FinalLedger& final) {
  Report& report = world_.report;
  const std::vector<OnLedger> made = read_moves(world_.founding, seals);
  report[Count::auction_moves] = made.size();
  std::set<std::tuple<MemberId, wallet::Operation, std::string, uint16_t>> decided;
  for (const OnLedger& move : made) {
    const auto& [request, outcome] = move.decision;
    const auto is_its_order = [&](const Move& entered) {
      return entered.office->member() == move.member && entered.request == move.decision.request;
    };
    const bool has_receiver = request.operation == auction::kBid || request.to;
    report.require(
        decided.emplace(move.member, request.operation, request.ref, request.round).second &&
            std::ranges::any_of(moves_, is_its_order) &&
            move.sends_a_note == (outcome == wallet::Outcome::committed && has_receiver),
        Promise::exactly_once, "a move was decided twice, or not as entered");
    const auto lot = std::ranges::find(lots_, request.amount, &auction::Lot::face_value);
    report.require(lot != lots_.end() && is_right(move, {made.data(), &move}, *lot, final),
                   Promise::refusal_is_true, "a move's outcome is at odds with its auction");
  }
  for (const Move& move : moves_) {
    const auto is_it = [&](const OnLedger& other) {
      return other.member == move.office->member() && other.position == move.answer->position &&
             other.decision == wallet::Decision{move.answer->request, *move.answer->outcome};
    };
    report.require(!move.answer || std::ranges::any_of(made, is_it), Promise::exactly_once,
                   "the ledger does not hold the answer to a move");
  }
}

}  // namespace pledger::sim
