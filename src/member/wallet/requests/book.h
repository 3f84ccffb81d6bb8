// Every request that the member has made: in memory until its outcome is sealed, then on disk.
#pragma once

#include <absl/container/btree_set.h>

#include "wallet/requests/authorship.h"
#include "wallet/requests/catalogue.h"
#include "wallet/requests/like_index.h"
#include "wallet/requests/record.h"

namespace pledger::wallet {

class Book {
 public:
  using ByTicket = RecordsByTicket;

  // `on_outcome` is told whenever a request gets one. `on_hold_ended` may be empty.
  Book(const Loop& loop, Store& store, const Catalogue& catalogue,
       Callback<SharedRecord> on_outcome, std::function<void(const RequestState&)> on_hold_ended)
      : loop_(loop),
        store_(store),
        catalogue_(catalogue),
        on_outcome_(std::move(on_outcome)),
        on_hold_ended_(std::move(on_hold_ended)) {}

  // Returns the requests that have no outcome, in order of entry.
  Result<ByTicket> load();

  // The newest round of a request, or null. But the first half of a pair stands once it has
  // committed, so for that it is the newest round that did. `ref` is normalised. If no request has
  // exactly that reference, one with the same plain form will do.
  Result<SharedRecord> find(Operation operation, const std::string& ref) const;
  Result<SharedRecord> find_exactly(Operation operation, const std::string& ref) const;
  // The newest round under exactly this reference, even if an earlier one stands.
  Result<SharedRecord> find_last_try(Operation operation, const std::string& ref) const;
  // As `find`, but it passes over the rounds of another operation that shares the references.
  Result<std::optional<RequestState>> find_last_of(Operation operation,
                                                   const std::string& ref) const;
  // Of an operation whose commits last: the newest round that committed with this content.
  Result<std::optional<RequestState>> find_lasting_commit(Request asked) const;
  SharedRecord find_unsealed(Operation operation, const std::string& ref) const;
  // The one with this request's identity, unless its outcome is sealed.
  SharedRecord find_unsealed(const Request& request) const;
  Result<SharedRecord> find_round_before(Request request) const;  // Or null.
  // The rounds under exactly this reference that are not sealed, after the last one that is.
  Result<std::vector<RequestState>> latest_tries(Operation operation, const std::string& ref) const;
  LikeIndex& index() { return index_; }
  const LikeIndex& index() const { return index_; }
  // The pending requests with no ruling that may repeat this one, and whose clerks have not said
  // that they are different. A pair is given as its first half.
  std::vector<SharedRecord> pending_like(const Request& request) const;
  // Requests with no outcome: those that await approval, and all the others.
  const ByTicket& held() const { return held_; }
  const ByTicket& pending() const { return pending_; }
  std::vector<SharedRecord> unsealed() const { return {unsealed_.begin(), unsealed_.end()}; }
  // Of the requests with no outcome, those that are rows of files.
  size_t rows(bool are_held) const { return rows_.at(are_held); }
  Rank take_rank() { return {next_ticket_.take().value}; }

  // It gives the ticket and the rank. These and the rest take the first half of a pair, for both.
  SharedRecord add(OpenRequest request, bool has_rank, int64_t clock_correction_ms = 0);
  // In the order of that file, or else of that clerk. Returns whether it lacked one and needs it.
  bool add_seat(RequestRecord& record, FileId file, const std::string& clerk);
  void place(RequestRecord& record, std::optional<Rank> rank, std::optional<Admission> admission);
  // Both end a request's wait for approval.
  void approve(const SharedRecord& record, const std::string& approver);
  void decline(const SharedRecord& record, Outcome outcome, const std::string& clerk);
  void rule(RequestRecord& record, Outcome outcome, const std::string& by = {});
  // A transaction with this outcome is being made. Its clerk may hear of it before it is sealed.
  void on_drafted(RequestRecord& record, Outcome outcome);

  // Whether somebody who is told of this decision then parts with real money.
  bool clerk_acts_on(const Decision& decision) const;
  // The ledger committed this decision. It is not saved: a restart reads it from the feed.
  void decide(const Decision& decision, ledger::Position position);
  // That rested on a false receipt. The request is pending again, as it would be after a restart.
  void undecide(const SharedRecord& record, RequestState before);
  // A refusal whose receipt was false may have been tried again, and only one round may commit.
  // Returns whether the request has got a ruling.
  bool keep_refused_if_replaced(RequestRecord& record);
  // The transaction of the seal at hand that holds a decision.
  struct Source {
    ledger::TreeHash leaf;
    Origin origin;
    ledger::Position position = 0;
    uint64_t unix_time_ms = 0;
    bool is_overtaken = false;       // As in HistoryLine.
    bool repeats_an_answer = false;  // One that this store had, and a recovery lost.
  };
  // Returns the request as it is now kept.
  RequestState archive(const Decision& decision, const Source& source);
  // A recovery has lost these sealed answers, so each is pending again. `kept` are the rounds
  // before them. Both are in the ledger's order. Contracts must not know a request that this or
  // `drop` changes.
  Result<> take_back(std::span<const RequestState> lost, std::span<const RequestState> kept);
  // The recovered ledger has an answer that was taken back. `archive` must follow.
  void decide_again(RequestState answer, ledger::Position position);
  void drop(const SharedRecord& record);
  // An earlier run of this very wallet, which a restore has made it forget, may have named any root
  // that the ledger had by now.
  void on_caught_up() { has_caught_up_ = true; }
  // A seal has added to the ledger, so it has a new root.
  void on_new_root(ledger::SealNumber seal) {
    if (has_caught_up_ && !first_root_of_run_) first_root_of_run_ = seal;
  }

 private:
  // Of all requests with one identity, from any copy of the wallet, only one gets an outcome.
  using Identity = std::tuple<Operation, std::string_view, uint16_t>;
  // A record is its own key, since a wallet may hold half a million.
  struct ByIdentity {
    using is_transparent = void;

    explicit ByIdentity(const Catalogue& catalogue) : catalogue(&catalogue) {}

    Identity of(const Request& request) const {
      return {catalogue->refs_of(request.operation), request.ref, request.round};
    }
    Identity of(const SharedRecord& record) const { return of(record->request()); }
    static Identity of(const Identity& identity) { return identity; }
    bool operator()(const auto& one, const auto& other) const { return of(one) < of(other); }

    const Catalogue* catalogue;
  };

  Result<SharedRecord> find_sealed(Operation operation, const std::string& ref) const;
  // Null unless it is the first half of a pair, and an earlier round of it has committed.
  Result<SharedRecord> standing_before(Request request) const;
  // A round that a validator dropped can be sealed after the next.
  bool is_overtaken(const Request& request) const;
  void save_answer(const RequestState& answer);
  SharedRecord remember(OpenRequest request);
  SharedRecord remember(RequestRecord::Saved saved);
  void list(const SharedRecord& record);
  void unlist(Ticket ticket);
  void go_on_alone(const SharedRecord& half, RequestRecord& other, bool has_other_committed);
  void correct_clerk(RequestRecord& record, const Decision& decision, const Source& source);
  RequestState others_entry(const Decision& decision, const Source& source) const;
  void end_hold(const SharedRecord& record);
  void save(const RequestRecord& record);
  void erase_saved(const RequestRecord& record);

  const Loop& loop_;
  Store& store_;
  const Catalogue& catalogue_;
  Callback<SharedRecord> on_outcome_;
  std::function<void(const RequestState&)> on_hold_ended_;
  absl::btree_set<SharedRecord, ByIdentity> unsealed_{ByIdentity(catalogue_)};
  LikeIndex index_{store_, catalogue_};
  ByTicket held_;
  ByTicket pending_;
  std::array<size_t, 2> rows_{};
  Ticket next_ticket_{1};
  bool has_caught_up_ = false;
  std::optional<ledger::SealNumber> first_root_of_run_;
};

}  // namespace pledger::wallet
