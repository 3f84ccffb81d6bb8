// Transactions commit in any order, so a stop and an acceptance on one line are never on their way
// together. The later draft waits until the earlier one is in a seal, and an acceptance is then
// judged against the stop. Acceptances that are in no draft yet hold no stop up.
//
// A transaction outlives the run that sent it. So the store lists the stops and acceptances that
// may be on their way, and on one line it lists both kinds only for a single transaction. After a
// restart the listed acceptances go first, then the listed stops, and then any other acceptance.
// Each is planned only once those before it are in a seal.
#pragma once

#include "contracts/pool/rules/request.h"
#include "wallet/contract.h"

namespace pledger::pool {

class StopGate {
 public:
  using DraftId = wallet::Draft::Id;
  enum class Stage : uint8_t {
    coming,
    held_back,  // By the planner, which may be waiting for a later draft. So none waits for it.
    sent,
  };

  explicit StopGate(wallet::Host& host) : host_(host) {}
  Result<> load();
  void on_entered(const wallet::RequestRecord& record);
  // For a stop that an earlier run may have sent, though the store does not list it.
  void count_as_sent(const wallet::RequestRecord& stop);
  // Returns the stops that an earlier run may have sent, and whose wait this ends.
  std::vector<wallet::Ticket> on_settled(wallet::Ticket ticket);

  // Whether an earlier run may have sent this stop or acceptance.
  bool was_sent(wallet::Ticket ticket) const { return from_earlier_run_.contains(ticket); }
  // Whether the request must wait for one of the other kind that an earlier run may have sent.
  bool holds_back(const wallet::RequestRecord& record) const;

  void on_drafted(const wallet::Draft& draft);
  // Returns whether that is a change for a draft that the gate follows.
  bool set_stage(DraftId draft, Stage stage);
  // It is in a seal, or can never commit.
  void on_gone(DraftId draft);
  // Whether the draft may be sent now. If it waits only for the disk, the host is woken afterwards.
  bool let_through(DraftId draft);

 private:
  struct Row {
    MemberId line = 0;
    bool is_stop = false;
    wallet::Ticket ticket = 0;
    auto operator<=>(const Row&) const = default;
  };
  struct Passing {
    MemberId line = 0;  // A transaction has one counterparty.
    std::vector<wallet::Ticket> stops;
    std::vector<wallet::Ticket> acceptances;
    Stage stage{};
    // Null while the store does not list it. Otherwise, whether the draft need not await the disk.
    std::shared_ptr<bool> listing;

    bool clashes_with(const Passing& other) const;
    std::vector<Row> rows() const;
  };

  bool has_listed(MemberId line, bool is_stop) const;
  void remember(const Row& row);
  void list(Passing& passing, bool is_durable_in_time);
  void unlist(Passing& passing);

  wallet::Host& host_;
  std::map<DraftId, Passing> drafts_;
  std::map<wallet::Ticket, Row> from_earlier_run_;
  std::set<Row> by_line_;  // The same rows.
  Lifetime lifetime_;
};

}  // namespace pledger::pool
