// A contract in which each request is one transaction. It is all that most contracts need: this
// class queues the requests, gives each its key, records its outcome in the sender's box, and puts
// refusals and rejections on the ledger.
#pragma once

#include "notes/frame.h"
#include "wallet/contract.h"

namespace pledger::wallet {

class SimpleContract : public Contract, ReplayRules {
 public:
  Result<> open(Host& host) final;
  Result<> check(const SealView& head, const notes::Member& self,
                 const Request& request) const final;
  void on_entered(const RecordView& record) final;
  void on_settled(const RequestRecord& record) final;
  std::optional<Draft> next(const SealView& head) final;
  Review review(Draft::Id draft) final;
  void on_dropped(Draft::Id draft) final;
  const ReplayRules& replay_rules() const final { return *this; }
  Result<Request> restate(const RequestState& state, ledger::Position was_at,
                          const LostTransfers& transfers) const final;
  std::optional<std::vector<HistoryLine>> read(const SealView& seal, const Finding& finding,
                                               std::optional<Draft::Id> draft) final;

 protected:
  Host& host() const { return *host_; }
  // The earliest of the vocabulary's relations that is deployed, or else the newest.
  ledger::ContractId relation_at(const SealView& seal) const;

  // Loads what the contract keeps in host().store().
  virtual Result<> load() { return {}; }
  // Whether each transaction spends what the one before it made.
  virtual bool is_serial(const SealView& /*head*/) const { return false; }
  // Fails if the request is malformed, or is not one that `self` may make. After a recovery, one
  // that fails with `not_found` waits for what it names.
  virtual Result<> check_request(const SealView& head, const notes::Member& self,
                                 const Request& request) const = 0;
  // Which of the vocabulary's refusals stops the request as of `head`, if any. At entry the clerk
  // gets it as an error, and nothing is saved. One that arises later goes on the ledger.
  virtual std::optional<Outcome> refusal(const SealView& head, const notes::Member& self,
                                         const Request& request) const = 0;
  // The member to whom the request's transaction sends a note.
  virtual std::optional<MemberId> receiver_of(const SealView& /*head*/,
                                              const Request& request) const {
    return request.to;
  }
  // Builds the transaction of a request that nothing stops. `frame` has the sender, a fresh salt,
  // the request's key and the memo. Add the notes and markers, and leave the rest as it is.
  virtual Result<Built> build(const SealView& head, const Request& request,
                              notes::Frame frame) const = 0;

  // The member's own transaction at `position` is in the seal at hand.
  virtual void on_sent(const SealView& /*seal*/, ledger::Position /*position*/,
                       const notes::OwnTransaction& /*transaction*/) {}
  // Another member has sent this one a note. Returns what history should show of it.
  virtual std::optional<Transfer> on_received(const SealView& /*seal*/, const Finding& /*finding*/,
                                              const notes::ReceivedNote& /*note*/) {
    return std::nullopt;
  }

 private:
  struct Started {
    RecordView record;
    Outcome outcome{};
  };

  std::optional<std::vector<HistoryLine>> read_as(const ledger::ContractId& relation,
                                                  const SealView& seal, const Finding& finding);
  bool may_draft(const SealView& head, const RequestRecord& record) const;
  Outcome judge(const SealView& head, const RequestRecord& record) const;
  Result<Built> build_with_outcome(const SealView& head, const RecordView& record, Outcome outcome,
                                   const HintTurn& turn) const;

  Host* host_ = nullptr;
  notes::ViewingKey viewing_key_;
  std::map<Ticket, RecordView> waiting_;
  std::map<Draft::Id, Started> started_;
  // For each request that has been drafted: whether the wallet has read all that had committed
  // then.
  std::map<Ticket, bool> is_confirmed_;
  Draft::Id next_draft_ = 1;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
