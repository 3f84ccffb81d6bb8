#include "contracts/pool/wallet/completing.h"

#include "contracts/pool/rules/wire.h"

namespace pledger::pool {

using judging::PayKind;
using plan::Job;
using wallet::Review;

namespace {

// The job has a serial, so its counterparty is an exporter.
bool is_payback(const Job& job, const LedgerRequest& request) {
  return request.operation == Operation::pay && request.to == job.serial.value().borrower;
}

bool is_correction_of_loans(const LedgerRequest& request) {
  return request.operation == Operation::reverse || request.operation == Operation::cancel;
}

// A cancellation would move it to a loan that the bank has not forgiven. While the line is being
// booked again, the judge holds such a refusal back.
bool may_have_a_waiver(const LedgerRequest& cancellation, const Lending& lending,
                       const LoanBook::Draft& draft) {
  const Account account{true, cancellation.to.value()};
  const auto book = lending.loans_of(account);
  if (!book) return true;
  const Place id = parse_place(cancellation.ref).value();
  const auto drafted = draft.changes.find(id);
  const std::optional<Loan> loan = drafted != draft.changes.end()
                                       ? drafted->second.after
                                       : (*book)->find(account, id).value_or(std::nullopt);
  return loan && std::ranges::any_of(loan->instalments, [&](const Instalment& one) {
           return !one.undone_ms && loan->is_waived(one);
         });
}

}  // namespace

bool Completing::amend(const Job& job, const plan::Jobs& in_flight) {
  if (!job.serial) return false;
  const Items ahead = ahead_of(job, in_flight);
  std::vector<Amendment> amendments = work_out(job, ahead);
  const auto is_unfit = [this](const Job::Item& item) {
    return is_correction_of_loans(want_of(item).request) && want_of(item).kind == PayKind::unfit;
  };
  if (amendments.empty() &&
      (to_rehearse_.contains(job.serial->borrower) || std::ranges::any_of(job.items, is_unfit))) {
    amendments = rehearse(job, ahead);
  }
  // One that is still in a job which this replaces is amended once the review has dropped this.
  std::erase_if(amendments, [this](const Amendment& one) { return judge_.job_of(one.rank); });
  for (auto& [rank, request, kind] : amendments) judge_.amend(rank, std::move(request), kind);
  return !amendments.empty();
}

Review Completing::review(const Job& job, const plan::Jobs& in_flight) {
  if (!job.serial) return Review::send;
  // It is being proved again. Later ones have left on top of it, so it must keep its split.
  plan::JobId& last_sent = last_sent_[job.serial->borrower];
  if (job.id < last_sent && pays_back(job)) return Review::send;
  if (awaits_earlier_paybacks(job, in_flight)) return Review::wait;
  const Items ahead = ahead_of(job, in_flight);
  if (!work_out(job, ahead).empty()) return Review::drop;
  if (awaits_a_loan(job)) return Review::wait;
  if (!rehearse(job, ahead).empty()) {
    to_rehearse_.insert(job.serial->borrower);
    return Review::drop;
  }
  to_rehearse_.erase(job.serial->borrower);
  if (pays_back(job) && job.window_keys.size() == 1) last_sent = job.id;
  return Review::send;
}

bool Completing::pays_back(const Job& job) const {
  return std::ranges::any_of(job.items, [&](const Job::Item& item) {
    return item.outcome == Outcome::committed && is_payback(job, want_of(item).request) &&
           !judge_.entry_of(item.rank).is_doomed;
  });
}

// A payback that has left can still fail, and is then split again. So a loan that its lane opens
// after it waits for its receipt. Only another copy can fail it for good, and later paybacks would
// then have passed over its loans. So beside a copy those wait for the receipt too.
bool Completing::awaits_earlier_paybacks(const Job& job, const plan::Jobs& in_flight) const {
  const auto is_before_a_loan = [&](const Job::Item& theirs) {
    return is_payback(job, want_of(theirs).request) &&
           std::ranges::any_of(job.items, [&](const Job::Item& own) {
             return want_of(own).lane == want_of(theirs).lane &&
                    want_of(own).request.operation == Operation::accept;
           });
  };
  const auto has_one_at = [&](wallet::Stage stage, bool awaits_any) {
    return std::ranges::any_of(judge_.jobs_at(stage), [&](plan::JobId id) {
      const auto other = in_flight.find(id);
      return id < job.id && other != in_flight.end() && other->second.serial &&
             other->second.serial->borrower == job.serial->borrower && pays_back(other->second) &&
             (awaits_any || std::ranges::any_of(other->second.items, is_before_a_loan));
    });
  };
  using enum wallet::Stage;
  const bool pays = pays_back(job);
  return has_one_at(proving, pays) || has_one_at(proved, pays) || has_one_at(failed, pays) ||
         has_one_at(sent, pays && judge_.docket().has_other_copies());
}

// A share must follow the acceptance of its loan in the ledger.
bool Completing::awaits_a_loan(const Job& job) const {
  std::set<Place> accepted;
  for (const Job::Item& item : job.items) {
    const LedgerRequest& request = want_of(item).request;
    if (item.outcome != Outcome::committed) continue;
    if (request.operation == Operation::accept) accepted.insert(parse_place(request.ref).value());
    if (request.operation != Operation::pay) continue;
    const Details details = unpack_details(request.details).value();
    for (const Share& share : details.shares) {
      if (lending_.is_undecided(share.loan) && !accepted.contains(share.loan)) return true;
    }
  }
  return false;
}

LedgerRequest Completing::request_of(const Job& job, const Job::Item& item) const {
  LedgerRequest asked = from_wallet(open_.at(item.rank)->request());
  const bool may_be_amended =
      job.serial && (is_payback(job, asked) || asked.operation == Operation::reverse);
  if (!needs_completing(asked) && !may_be_amended) return asked;
  if (item.outcome == Outcome::committed) return want_of(item).request;
  return as_on_the_ledger({std::move(asked), item.outcome}).request;
}

Completing::Items Completing::ahead_of(const Job& job, const plan::Jobs& in_flight) const {
  Items ahead;
  for (const auto& [id, other] : in_flight) {
    if (id == job.id) break;
    if (!other.serial || other.serial->borrower != job.serial.value().borrower ||
        std::ranges::count(job.replaces, id) > 0)
      continue;
    std::ranges::copy_if(other.items, std::back_inserter(ahead), [this](const Job::Item& item) {
      return !judge_.entry_of(item.rank).is_doomed;
    });
  }
  return ahead;
}

std::vector<Completing::Amendment> Completing::work_out(const Job& job, const Items& ahead) {
  const auto is_in_turn = [&](const Job::Item& item) {
    // A file's draw-and-pay may name an exporter too. It is refused, since there is no line there.
    return is_payback(job, want_of(item).request) && !want_of(item).ruling &&
           open_.at(item.rank)->request().operation == to_wallet(Operation::pay);
  };
  std::vector<Amendment> amendments;
  for (const Job::Item& item : job.items) {
    const judging::Want& want = want_of(item);
    if (want.request.operation != Operation::reverse) continue;
    const Details stated = unpack_details(want.request.details).value();
    // One that a recovery has lost goes by the old order too.
    LedgerRequest right = as_overtaken_by(
        std::max(stated.overtaken_by, windows_.overtaken_by(stated.payback.value().position)),
        want.request);
    const PayKind kind = lending_.states_shares() ? PayKind::plain : want.kind;
    if (right != want.request || kind != want.kind)
      amendments.push_back({item.rank, std::move(right), kind});
  }
  const auto cancels = [&](const Job::Item& item) {
    const judging::Want& want = want_of(item);
    return want.request.operation == Operation::cancel && !want.ruling &&
           want.request.to == job.serial.value().borrower && lending_.states_shares();
  };
  if (std::ranges::none_of(job.items, is_in_turn) && std::ranges::none_of(job.items, cancels))
    return amendments;
  LoanBook::Draft draft;
  for (const Job::Item& item : ahead) {
    if (item.outcome == Outcome::committed) lending_.expect(want_of(item).request, draft);
  }
  for (const Job::Item& item : job.items) {
    const judging::Want& want = want_of(item);
    Amendment right{item.rank, want.request, want.kind};
    if (cancels(item))
      right.kind =
          may_have_a_waiver(want.request, lending_, draft) ? PayKind::unfit : PayKind::plain;
    if (is_in_turn(item)) {
      const wallet::RequestRecord& asked = *open_.at(item.rank);
      const auto [misfit, principal, details] = lending_.complete(asked, draft);
      right = {item.rank, provisional_form_of(asked.state()), PayKind::unfit};
      if (!misfit) {
        right.kind = needs_completing(right.request) ? PayKind::in_turn : PayKind::plain;
        // A correction books paybacks again in the ledger's order, so lost ones must keep theirs.
        if ((details.shares.empty() || asked.is_asked_again) && lending_.states_shares())
          right.kind = PayKind::alone;
        right.request.amount = principal;
        right.request.details = pack(details);
      }
    }
    if (item.outcome == Outcome::committed && right.kind != PayKind::unfit)
      lending_.expect(right.request, draft);
    if (right.request != want.request || right.kind != want.kind)
      amendments.push_back(std::move(right));
  }
  return amendments;
}

// The wallet's own corrections must commit, and so must those that a recovery has lost. While the
// line is being booked again, the judge holds a refusal back.
std::vector<Completing::Amendment> Completing::rehearse(const Job& job, const Items& ahead) const {
  if (lending_.states_shares()) return {};
  const MemberId borrower = job.serial.value().borrower;
  std::vector<Lending::Next> requests;
  for (const Job::Item& item : ahead) {
    if (item.outcome == Outcome::committed) requests.push_back({want_of(item).request});
  }
  std::map<size_t, const Job::Item*> corrections;
  for (const Job::Item& item : job.items) {
    const judging::Want& want = want_of(item);
    const wallet::RequestRecord& asked = *open_.at(item.rank);
    const bool commits = item.outcome == Outcome::committed;
    const bool may_be_refused = is_correction_of_loans(want.request) &&
                                want.request.to == borrower && !want.ruling &&
                                (commits || want.kind == PayKind::unfit) && !asked.is_asked_again &&
                                asked.state().clerk != wallet::kWalletsOwnName;
    if (may_be_refused) corrections[requests.size()] = &item;
    if (commits || may_be_refused) requests.push_back({want.request, may_be_refused});
  }
  if (corrections.empty()) return {};
  const bool is_at_hand = lending_.loans_of({true, borrower}).has_value();
  const std::set<size_t> unfit =
      is_at_hand ? lending_.misplacing(borrower, requests) : std::set<size_t>();
  std::vector<Amendment> amendments;
  for (const auto& [index, item] : corrections) {
    const PayKind kind = is_at_hand && !unfit.contains(index) ? PayKind::plain : PayKind::unfit;
    if (kind != want_of(*item).kind)
      amendments.push_back({item->rank, want_of(*item).request, kind});
  }
  return amendments;
}

}  // namespace pledger::pool
