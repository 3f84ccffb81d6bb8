// What a contract tells RequestReplay, which asks again for the requests that a recovery has lost.
#pragma once

#include "wallet/recovery/losses.h"
#include "wallet/recovery/lost_transfers.h"
#include "wallet/requests/record.h"

namespace pledger::wallet {

// What the old ledger did with a request.
struct Past {
  static constexpr ledger::Position kUnsent = UINT64_MAX;
  static constexpr ledger::Position kUnknown = kUnsent - 1;

  ledger::Position position = kUnsent;
  std::optional<Outcome> outcome{};
  bool followed_its_first = false;  // It was entered apart from the request that it follows.
  uint64_t unix_time_ms = 0;        // Of the outcome, or of one that it may have had.
  // Release 0.6 saved a position here, and dropped the lost duties that had come before the
  // request.
  ledger::Position dropped_duties = kUnsent;

  // Whether it had committed, and every duty that had come before it is a step too.
  bool is_on_record() const { return outcome == Outcome::committed && dropped_duties == kUnsent; }
};

// A contract's look ahead from the newest seal. Requests come in their order. This one suits a
// contract whose requests compete for nothing.
class Trial {
 public:
  virtual ~Trial() = default;

  // Whether the request would commit, after those of which it has said so. Of a pair,
  // `restated` is the second half.
  virtual bool commits(const RequestRecord& /*record*/, const Request& /*restated*/,
                       const Past& /*past*/) {
    return true;
  }
  // Fails if an act of the banks forbids the request for now.
  virtual Result<> check_no_act_bars(const RequestRecord& /*record*/) const { return {}; }
  // Whether those of which it has said so must be sealed before this one is looked at.
  virtual bool needs_a_new_wave(const RequestRecord& /*record*/, const Past& /*past*/) const {
    return false;
  }
  // The request has to wait. Keeps for it what it will need.
  virtual void hold(const RequestRecord& /*record*/, const Past& /*past*/) {}
  // Whether the wallet may enter a duty that it has worked out from the ledger, while those wait.
  virtual bool may_derive(const Request& /*duty*/) const { return true; }
  // Whether it may go ahead even of those that wait to go to the same member.
  virtual bool may_pass_on_its_line(const RequestRecord& /*record*/, const Past& /*past*/) const {
    return false;
  }
  // Whether going ahead of all that wait changes neither their effect nor its own.
  virtual bool may_pass(const RequestRecord& /*record*/) const { return true; }
};

// These defaults suit a contract whose requests name no position, and compete for nothing.
class ReplayRules {
 public:
  static const ReplayRules& plain() {
    static const ReplayRules rules;
    return rules;
  }
  virtual ~ReplayRules() = default;

  // The wallet is about to forget the lost seals. Saves what the contract had worked out from them,
  // and could not work out alike from a replay.
  virtual Result<> save_before_forgetting() const { return {}; }
  // Whether the wallet enters the request by itself, whenever the ledger calls for it. No clerk
  // watches such a duty, so one that no longer fits is dropped, and gets no refusal.
  virtual bool is_duty(const RequestState& /*state*/) const { return false; }
  // What the transfer is known by when it comes again, at another position.
  virtual Transfer lasting_form(const Transfer& transfer, const std::string& /*about*/) const {
    return transfer;
  }
  // A transfer that has come again, with the ids of the lost one wherever the two mean the same.
  virtual Transfer with_old_ids(const Transfer& arrived, const Transfer& /*lost*/,
                                const Losses& /*losses*/) const {
    return arrived;
  }
  // The request that was at that position, with the ids that what it names has now. Fails with
  // LostTransfers::kAwaited until that is back, and all else from before that position that must
  // come first. Fails with `conflict` if no waiting can help it.
  virtual Result<Request> restate(const RequestState& state, ledger::Position /*was_at*/,
                                  const LostTransfers& /*transfers*/) const {
    return state.request;
  }
  // Changes a request that had committed at that time, so that it means now what it meant then.
  virtual void backdate(Request& /*request*/, uint64_t /*unix_time_ms*/) const {}
  // The same for one that only may have committed then, and that its receiver must know again.
  virtual void mark_as_asked_again(Request& /*request*/, uint64_t /*unix_time_ms*/) const {}
  // A request that had committed, without what Contract::check limits only for a new one.
  virtual Request part_to_check(const Request& request) const { return request; }
  // New ids may be longer than the old ones. This leaves out what the request can do without, and
  // fails if no transaction can carry the rest for now.
  virtual Result<> fit_to_a_transaction(Request& /*request*/) const { return {}; }
  // Whether the contract has no transaction under way. It may then be told to forget a request,
  // until it hears of that again.
  virtual bool is_idle() const { return false; }
  virtual void take_back(const RequestRecord& /*record*/) const {}
  virtual std::unique_ptr<Trial> begin_trial(const LostTransfers& /*transfers*/) const {
    return std::make_unique<Trial>();
  }
  // Of the requests to one member for which this gives the same, the last must have the last word.
  virtual std::optional<Operation> setting_changed_by(const Request& /*request*/) const {
    return std::nullopt;
  }
  // Whether a new transfer shows that its sender has given a lost one up. Both are in their lasting
  // form.
  virtual bool overrules(const Transfer& /*arrived*/, const Transfer& /*lost*/) const {
    return false;
  }
  // Whether the transfer that the request answers may have had an answer in lost seals, though this
  // store lists none. It may not know of those to transfers from before `blind_end`.
  virtual bool may_have_been_answered(const Request& /*request*/,
                                      ledger::Position /*blind_end*/) const {
    return false;
  }
};

}  // namespace pledger::wallet
