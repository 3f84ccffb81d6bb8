// Keeps the judge's docket in step with the wallet's records of the pool's open requests.
#pragma once

#include <absl/container/btree_set.h>

#include "contracts/pool/wallet/bindings.h"
#include "contracts/pool/wallet/codes.h"
#include "contracts/pool/wallet/plan/planner.h"
#include "contracts/pool/wallet/uploads.h"
#include "wallet/contract.h"

namespace pledger::pool {

// The request as the ledger can take it before it is completed. A wire is then one dated sum.
LedgerRequest provisional_form_of(const wallet::RequestState& state);

class OpenRequests {
 public:
  OpenRequests(wallet::Host& host, judging::Judge& judge, plan::Planner& planner)
      : host_(host), judge_(judge), planner_(planner) {}

  Result<> load();
  Uploads& uploads() { return uploads_; }

  // These three are as in wallet::Contract.
  void on_entered(const wallet::RecordView& record);
  void on_seated(const wallet::RecordView& record);
  void on_settled(const wallet::RequestRecord& record);
  // The judge and the planner forget it, as they do one that is settled.
  void forget(const wallet::RequestRecord& record);
  // Another store has got this switch through. A resumption or terms is taken only on fresh books,
  // so each one that is open here came before that commit, and is withdrawn if it would undo it.
  // Only terms that were entered beyond the position in the stamp stay.
  void on_committed_elsewhere(const LedgerRequest& request, const Stamp& stamp);
  Stamp stamp_for(const wallet::RequestRecord& record, uint64_t number,
                  ledger::Format format) const;
  // The store had sent requests that it has forgotten, so it has been put back.
  void on_forgotten_commits();
  // Saves the judge's turns, bindings and withdrawals. Call it whenever a job has started.
  bool save_admissions();  // Whether any had changed.

  const wallet::RecordView& at(wallet::Rank rank) const { return ranked_.at(rank); }
  judging::Want want_of(const wallet::RequestRecord& record, wallet::Rank rank,
                        judging::LaneId lane) const;
  bool awaits_held_draw(const wallet::RequestRecord& pay) const;
  // The sum of the open acceptances of a borrower's payments.
  judging::Cents accepting(MemberId borrower) const;
  // The sum of the open grants to it, with those that await approval.
  judging::Cents granting(MemberId borrower) const;
  // Whether a release, a stop or a resumption with a later rank is on its way to that member.
  bool has_under_way(Operation operation, MemberId to,
                     std::optional<wallet::Rank> after = {}) const;

 private:
  // The content is kept, since another copy's may replace the record's.
  struct Open {
    wallet::RecordView record;
    Operation operation{};
    std::optional<MemberId> to;
    Amount amount;
    bool is_held = false;
    bool awaits_a_person = false;  // As its seats know.
  };

  void list(const wallet::RecordView& record);
  void enter_seat(const wallet::RequestRecord& record, wallet::Rank rank, judging::LaneId lane);
  bool awaits_a_person(const wallet::RequestRecord& record) const;
  void count(const Open& open, int sign);
  void withdraw_unranked_rivals_of(const wallet::RequestRecord& later);
  // The open requests over which this one has the last word.
  std::vector<wallet::RecordView> overruled_by(const LedgerRequest& request,
                                               wallet::Ticket came) const;
  void withdraw(const wallet::RecordView& record);
  wallet::RecordView payment_after(const wallet::RequestRecord& draw) const;
  std::optional<wallet::Rank> draw_in_the_lane_of(const wallet::RequestRecord& pay) const;
  wallet::RecordView unranked_holder_of(wallet::Rank seat) const;
  wallet::Rank first_rank_of(const wallet::RequestRecord& record);
  bool is_awaited_by_a_row(const wallet::RequestRecord& record) const;

  wallet::Host& host_;
  judging::Judge& judge_;
  plan::Planner& planner_;
  Uploads uploads_{host_};
  Bindings bindings_{host_.store()};
  absl::btree_map<wallet::Ticket, Open> open_;
  bool is_an_image_ = false;

  // These follow from it.
  absl::btree_map<wallet::Rank, wallet::RecordView> ranked_;
  std::map<MemberId, judging::Cents> accepting_;
  std::map<MemberId, judging::Cents> granting_;
  absl::btree_set<std::tuple<Operation, MemberId, wallet::Ticket>> line_changes_;
};

}  // namespace pledger::pool
