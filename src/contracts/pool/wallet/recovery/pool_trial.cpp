// Which requests may go while others wait for what a recovery has lost.
#include "contracts/pool/rules/credit.h"
#include "contracts/pool/wallet/recovery/lost_duties.h"
#include "contracts/pool/wallet/recovery/pool_replay.h"
#include "wallet/recovery/request_replay.h"

namespace pledger::pool {

using judging::Cents;
using judging::Counter;
using judging::Stake;

class PoolReplay::PoolTrial final : public wallet::Trial {
 public:
  PoolTrial(const PoolReplay& rules, const wallet::LostTransfers& transfers)
      : rules_(rules), transfers_(transfers) {}

  bool commits(const wallet::RequestRecord& record, const wallet::Request& restated,
               const wallet::Past& past) override {
    judging::Want want = rules_.parts_.open.want_of(record, {}, {});
    want.request.ref = restated.ref;
    if (unpack_details(restated.details).value().is_asked_again)
      want.request.details = restated.details;
    const auto verdict_if = [&](bool is_repeated) {
      return verdict_on(want.request, want.kind, [&](Counter counter) {
        return counter.kind == Counter::is_repeated ? Cents(is_repeated) : value_of(counter);
      });
    };
    // One that fits already must not leave without another of its transaction that does not.
    if (want.request.operation == Operation::release &&
        past.outcome == wallet::Outcome::committed && awaits_old_room(past)) {
      return false;
    }
    judging::Verdict verdict = verdict_if(false);
    const bool is_write_off = want.request.operation == Operation::write_off;
    if (verdict.outcome == (is_write_off ? Outcome::no_debt : Outcome::no_room) &&
        has_all_its_old_room(past))
      verdict = verdict_if(true);
    if (verdict.outcome != Outcome::committed ||
        (verdict.comes_back != judging::Share::none && may_get_more_line(*restated.to, past))) {
      return false;
    }
    if (want.request.operation == Operation::release) releases_were_at_ = past.position;
    if (reverses_a_credit(restated)) credits_were_reversed_at_ = past.position;
    for (const Stake& stake : verdict.stakes) changes_[stake.counter] += stake.change();
    if (past.position < wallet::Past::kUnknown)
      may_have_dipped_ |= dips_but_for_later_cash(
          verdict, rules_.first_position_of(record.request(), past.position));
    return true;
  }

  Result<> check_no_act_bars(const wallet::RequestRecord& record) const override {
    const Operation operation = from_wallet(record.request().operation);
    const Cents standing = rules_.sealed({Counter::standing});
    if (standing == judging::standing_under(std::nullopt) ||
        (operation != Operation::draw && operation != Operation::grant)) {
      return {};
    }
    return fail(wallet::LostTransfers::kAwaited,
                standing == judging::standing_under(Outcome::frozen)
                    ? "the pool is frozen, and the banks must reopen it"
                    : "this member is suspended, and the banks must reinstate it");
  }

  // Only a seal tells whose cash was spent, what a release is named, and which credits are due.
  bool needs_a_new_wave(const wallet::RequestRecord& record,
                        const wallet::Past& past) const override {
    const wallet::Request& request = record.request();
    if (may_have_dipped_) return true;
    // These were due together, and one alone could make the other look needless.
    if (reverses_a_credit(request) && credits_were_reversed_at_ == past.position) return false;
    // Only a sealed reversal tells that its refund is to come. A payback also has a stake in that
    // counter, but changes nothing there, and others of its kind may follow it at once.
    const auto steady = request.to ? changes_.find({Counter::steady, *request.to}) : changes_.end();
    if (steady != changes_.end() &&
        (steady->second != 0 || request.operation != to_wallet(Operation::pay))) {
      return true;
    }
    if (request.operation == to_wallet(Operation::cut))
      return changes_.contains({Counter::uncut, *request.to});
    if (request.operation == to_wallet(Operation::reverse)) {
      return changes_.contains({Counter::uncut, *request.to}) ||
             changes_.contains({Counter::unused, *request.to});
    }
    // A bank returns in one request what one transaction has released beyond the line. So its
    // releases begin a wave, and the planner keeps those of a wave together.
    if (request.operation == to_wallet(Operation::release))
      return releases_were_at_ != past.position;
    return spends_a_credit(from_wallet(request)) &&
           changes_.contains({Counter::paid_out, *request.to});
  }

  // What a bank sends back was never its own, so only the step that sends it back can need it.
  bool may_derive(const wallet::Request& duty) const override {
    const Operation operation = from_wallet(duty.operation);
    if (is_answer(operation) || operation == Operation::cancel)
      return !is_sent_back_by_a_step(duty);
    if (awaits_the_rest_of_its_line(duty)) return false;
    if (duty.to && lines_on_record_.contains(*duty.to)) return false;
    return is_ref_of_credit(duty.ref) || !has_funds_on_record_;
  }

  void hold(const wallet::RequestRecord& record, const wallet::Past& past) override {
    if (!std::exchange(holds_any_, true)) count_on_arrivals_before(past.position);
    if (past.is_on_record()) bar_duties_for(record);
    const Effect effect = effect_of(record);
    const bool brings_its_cash = awaits_its_payback(record.request());
    if (brings_its_cash && !cash_without_paybacks_)
      cash_without_paybacks_ = rules_.sealed({Counter::cash});
    for (const Stake& stake : effect.stakes) {
      if (brings_its_cash && is_about_cash(stake.counter)) continue;
      Held& held = held_[stake.counter];
      const judging::Escrow& own = stake.escrow;
      held.least = std::max(held.least, own.keep + own.takes + held.all.takes - held.all.gives);
      held.all += own;
    }
    const wallet::Request& request = record.request();
    if (request.operation != to_wallet(Operation::grant))
      lines_with_more_than_grants_.insert((record.second ? *record.second : record).request().to);
    if (const std::optional<Place> payback = payback_behind(request))
      paybacks_held_.insert(payback);
    holds_a_spender_ |= request.operation == to_wallet(Operation::repay)
                            ? !payback_behind(request)
                            : request.operation == to_wallet(Operation::pay) && !effect.loans_of;
    if (effect.loans_of)
      only_opens_loans_.try_emplace(*effect.loans_of, true).first->second &=
          effect.only_opens_a_loan;
  }

  // A grant may wait a day for a lost act. Only a cut that had come after it needs it.
  bool may_pass_on_its_line(const wallet::RequestRecord& record,
                            const wallet::Past& past) const override {
    const Operation operation = from_wallet(record.request().operation);
    return (operation == Operation::stop || (operation == Operation::cut && !past.outcome)) &&
           !lines_with_more_than_grants_.contains(record.request().to);
  }

  bool may_pass(const wallet::RequestRecord& record) const override {
    // A bank must be able to narrow a line at any time.
    const Operation operation = from_wallet(record.request().operation);
    if (!holds_any_ || operation == Operation::cut || rules_.setting_changed_by(record.request()))
      return true;
    if (const auto payback = payback_behind(record.request()); paybacks_held_.contains(payback))
      return false;
    // What waits would spend a lost draw's cash in place of the payback's that it had spent.
    // A later try of an invoice would take the cash that came back, which that had spent too.
    const bool is_first_try_of_a_pair = record.second && record.second->request().round == 0;
    if (holds_a_spender_ && operation == Operation::draw && !is_first_try_of_a_pair &&
        rules_.parts_.host.replay().is_step(record)) {
      return false;
    }
    const Effect effect = effect_of(record);
    if (effect.loans_of && only_opens_loans_.contains(*effect.loans_of) &&
        !(effect.only_opens_a_loan && only_opens_loans_.at(*effect.loans_of))) {
      return false;
    }
    return std::ranges::all_of(effect.stakes, [this](const Stake& one) { return is_free(one); });
  }

 private:
  struct Effect {
    judging::Stakes stakes;
    std::optional<MemberId> loans_of;
    bool only_opens_a_loan = false;
  };
  // Of one counter, for the requests that wait.
  struct Held {
    judging::Escrow all;
    Cents least = -judging::kFar;  // With this much, none of them lacks it in its turn.
  };

  bool is_sent_back_by_a_step(const wallet::Request& duty) const {
    const Place id = parse_place(duty.ref).value();
    const wallet::Host& host = rules_.parts_.host;
    return std::ranges::any_of(transfers_.spots_of({id.position, id.index}), [&](const auto& was) {
      const wallet::RecordView lost =
          host.find_unsealed(duty.operation, to_string(Place{was.position, was.index}));
      return lost && lost->request().operation == duty.operation && !lost->saved.ruling &&
             host.replay().is_step(*lost) && lines_on_record_.contains(*duty.to);
    });
  }

  // The borrower's steps may have run ahead of its banks', so a release or a refund can look
  // possible in a state that never was. A refund may draw, and any bank's cut keeps room from it.
  // It keeps more once a payment on that line has been returned.
  bool awaits_the_rest_of_its_line(const wallet::Request& duty) const {
    const auto narrows = [](const auto&, const wallet::Transfer& lost) {
      return lost.operation == to_wallet(Operation::cut) ||
             lost.operation == to_wallet(Operation::reverse);
    };
    if (duty.operation == to_wallet(Operation::release))
      return transfers_.awaits(*duty.to, UINT64_MAX, narrows);
    const std::optional<Place> payback = payback_behind(duty);
    return payback && rules_.book().reversals().contains(*payback) &&
           std::ranges::any_of(rules_.book().lines(), [&](const auto& line) {
             const bool is_cut = line.second.cut > Amount{};
             return transfers_.awaits(
                 line.first.lender, UINT64_MAX, [&](const auto& was, const wallet::Transfer& lost) {
                   return narrows(was, lost) ||
                          (is_cut && lost.operation == to_wallet(Operation::return_payment));
                 });
           });
  }

  void bar_duties_for(const wallet::RequestRecord& record) {
    using enum Operation;
    const wallet::Request& request = (record.second ? *record.second : record).request();
    if (request.to) lines_on_record_.insert(*request.to);
    has_funds_on_record_ |= std::ranges::count(std::array{draw, repay, pay, grant, release, refund},
                                               from_wallet(request.operation)) > 0;
  }

  static bool reverses_a_credit(const wallet::Request& request) {
    return request.operation == to_wallet(Operation::reverse) && is_ref_of_credit(request.ref);
  }

  static bool is_about_cash(Counter counter) {
    return counter.kind == Counter::cash || counter.kind == Counter::other_cash ||
           counter.kind == Counter::undipped;
  }

  bool awaits_its_payback(const wallet::Request& request) const {
    const std::optional<Place> payback = payback_behind(request);
    if (!payback) return false;
    const auto now = transfers_.find({payback->position, payback->index});
    return !now && now.error().code == wallet::LostTransfers::kAwaited;
  }

  Cents value_of(Counter counter) const {
    const auto change = changes_.find(counter);
    return rules_.sealed(counter) + (change != changes_.end() ? change->second : 0);
  }

  // Whether all that had given it room is back, so that only a later cut can be in its way, or a
  // line that had not taken its payment then either.
  bool has_all_its_old_room(const wallet::Past& past) {
    return past.outcome == wallet::Outcome::committed && !holds_any_ && !awaits_old_room(past);
  }

  bool awaits_old_room(const wallet::Past& past) {
    if (!first_room_awaited_) {
      first_room_awaited_ = transfers_.turn_of(UINT64_MAX);
      transfers_.for_each_awaited([&](ledger::Position was_at, const wallet::Transfer& transfer) {
        const Operation operation = from_wallet(transfer.operation);
        if (operation == Operation::grant || operation == Operation::return_release)
          first_room_awaited_ = std::min(*first_room_awaited_, transfers_.turn_of(was_at));
      });
    }
    return transfers_.turn_of(past.position) >= first_room_awaited_;
  }

  // If not, as much of the request comes back as did then.
  bool may_get_more_line(MemberId bank, const wallet::Past& past) const {
    return transfers_.awaits(bank, past.position, [](const auto&, const wallet::Transfer& lost) {
      using enum Operation;
      return std::ranges::count(std::array{pay, return_payment, grant},
                                from_wallet(lost.operation)) > 0;
    });
  }

  // One that dips now counts too, since a later payback may come before the judge looks at it. The
  // judge would then let a later draw share its transaction, and that would make up for the dip.
  bool dips_but_for_later_cash(const judging::Verdict& verdict, ledger::Position was_at) const {
    const Stake* stake = verdict.stakes.find({Counter::cash});
    return stake != nullptr && stake->taken > 0 && rules_.sealed({Counter::all_returned}) > 0 &&
           value_of({Counter::other_cash}) <= rules_.payback_cash_after(was_at).cents;
  }

  // An acceptance counts as if its payment were back, and so does a request that names its loan.
  Effect effect_of(const wallet::RequestRecord& record) const {
    const judging::Want want = rules_.parts_.open.want_of(record, {}, {});
    const auto values = [&](Counter counter) {
      if (counter.kind == Counter::is_loan) return Cents(1);
      return counter.kind == Counter::acceptable ? record.request().amount.cents
                                                 : value_of(counter);
    };
    return {verdict_on(want.request, want.kind, values).stakes,
            judging::books_loans(want.request, values) ? want.request.to : std::nullopt,
            judging::only_opens_a_loan(want.request, values)};
  }

  // A grant from before all that wait will be there for each of them. What a cut, a reversal or a
  // duty will take is not worked out, so nothing is spare while one is to come.
  void count_on_arrivals_before(ledger::Position first) {
    has_spare_ = !rules_.parts_.engine.has_duties();
    transfers_.for_each_awaited([&](ledger::Position was_at, const wallet::Transfer& transfer) {
      if (transfer.operation == to_wallet(Operation::grant) &&
          transfers_.turn_of(was_at) < transfers_.turn_of(first)) {
        to_come_[{Counter::room}] += transfer.amount.cents;
        to_come_[{Counter::available, transfer.from}] += transfer.amount.cents;
      }
      has_spare_ &= transfer.operation != to_wallet(Operation::cut) &&
                    transfer.operation != to_wallet(Operation::reverse);
    });
  }

  bool is_free(const Stake& stake) const {
    // Cash that has come since may be such a payback's, and the next trial will know.
    if (stake.counter.kind == Counter::cash && stake.escrow.takes > 0 && cash_without_paybacks_ &&
        cash_without_paybacks_ != rules_.sealed(stake.counter)) {
      return false;
    }
    const auto found = held_.find(stake.counter);
    if (found == held_.end()) return true;
    const auto& [all, least] = found->second;
    const judging::Bounds ahead = stake.ahead_of(all);
    if (value_of(stake.counter) >= ahead.ceiling) return false;
    if (stake.escrow.takes == 0 || least < -judging::kFar / 2) return true;
    const auto to_come = to_come_.find(stake.counter);
    const Cents left = value_of(stake.counter) + (to_come != to_come_.end() ? to_come->second : 0) -
                       stake.escrow.takes;
    return has_spare_ && left >= least;
  }

  const PoolReplay& rules_;
  const wallet::LostTransfers& transfers_;
  absl::flat_hash_map<Counter, Cents> changes_;  // By those that would commit.
  absl::flat_hash_map<Counter, Cents> to_come_;
  absl::flat_hash_map<Counter, Held> held_;
  std::map<MemberId, bool> only_opens_loans_;  // For each line whose loans a held request books.
  std::optional<wallet::LostTransfers::Turn> first_room_awaited_;
  // Set if a held duty awaits its payback, which will bring all the cash that it needs.
  std::optional<Cents> cash_without_paybacks_;
  std::set<std::optional<Place>> paybacks_held_;  // The duties for each keep their order.
  std::optional<ledger::Position> releases_were_at_;
  std::optional<ledger::Position> credits_were_reversed_at_;
  // Of the requests that wait and had committed: their lines, and whether any takes room or cash.
  std::set<MemberId> lines_on_record_;
  bool has_funds_on_record_ = false;
  std::set<std::optional<MemberId>> lines_with_more_than_grants_;  // Among those that wait.
  bool may_have_dipped_ = false;
  bool holds_any_ = false;
  bool holds_a_spender_ = false;  // Of whatever cash there is.
  bool has_spare_ = true;
};

std::unique_ptr<wallet::Trial> PoolReplay::begin_trial(
    const wallet::LostTransfers& transfers) const {
  return std::make_unique<PoolTrial>(*this, transfers);
}

}  // namespace pledger::pool
