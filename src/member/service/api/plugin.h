// The port between the service and a contract. The service signs clerks in, takes requests, applies
// the rule on approvals, and shows history and events, for any contract. A plugin adds the rest.
#pragma once

#include "service/api/input.h"
#include "service/api/route.h"
#include "wallet/wallet.h"

namespace pledger::service {

struct Retry;

// A file that is saved, and of which the wallet has yet to enter some rows.
struct UnfinishedFile {
  wallet::FileId id;
  std::string name;
  std::string clerk;
  uint64_t entered_ms = 0;
};

// Every function is optional. Used from the wallet's loop, but `show_details` and `add_to_view` may
// run on any thread.
class Plugin {
 public:
  virtual ~Plugin() = default;

  // The contract's part of the wallet. Governance and disclosure have none.
  virtual std::unique_ptr<wallet::Contract> make_contract() { return nullptr; }
  // Anything else that the wallet must be opened with, such as a listener.
  virtual void add_to(wallet::Ports& /*ports*/) {}
  // The wallet is open, and has read nothing yet.
  virtual Result<> open(Context& /*context*/) { return {}; }
  virtual Routes routes() const { return {}; }
  // Whether it has work under way that no call waits for, and that is not yet a request.
  virtual bool has_work() const { return false; }
  virtual Result<> add_unfinished(std::vector<UnfinishedFile>& /*files*/) const { return {}; }
  // The requests that such work is yet to enter, whose references are spelt like this one's.
  virtual Result<std::vector<wallet::Request>> unentered_like(
      const wallet::Request& /*request*/) const {
    return {};
  }
  // Whether the party has set a rule of this plugin whose end needs an approver's consent.
  virtual Result<bool> has_safeguard(const Context& /*context*/) const { return false; }
  // Reads whichever of its own rules for clerks the confirmation of a restore restates.
  virtual Result<bool> agrees_with_policy(Context& /*context*/, Input& /*stated*/) const {
    return true;
  }
  // Calls `add(name, value, help)` for each of its metrics, none of which may be a private value.
  using AddMetric = std::function<void(const std::string&, double, std::string)>;
  virtual void add_metrics(const Context& /*context*/, const AddMetric& /*add*/) const {}
  // When a pending request of this contract stopped waiting for a person.
  virtual Instant waits_since(const Context& /*context*/,
                              const wallet::RequestRecord& record) const {
    return record.pending_since;
  }

  // Whether a call must state the amount. If it need not and does not, `complete` gets zero.
  virtual bool needs_amount(wallet::Operation /*operation*/, const Input& /*details*/) const {
    return true;
  }
  // A call has named a request of this contract. This reads the call's `details` into it.
  virtual Result<> complete(const Context& /*context*/, Input& /*details*/, const Retry& /*retry*/,
                            wallet::Request& /*request*/) const {
    return {};
  }
  // A call has named a pair of this contract, which is given as its second half. This enters it,
  // and answers the call as for that one request.
  virtual Result<> enter_pair(Context& /*context*/, const Call::Ptr& /*call*/,
                              const wallet::Request& /*second*/, const Retry& /*retry*/,
                              bool /*is_different*/, Duration /*wait*/) const {
    return fail("bad_operation", "enter each half of this pair by itself");
  }
  // Whether a new request could undo another copy's, unless the wallet has read all before it.
  virtual bool is_taken_only_on_fresh_books(wallet::Operation /*operation*/) const { return false; }
  // The reverse of `complete`, for details that are not empty. An approver restates what this
  // shows.
  virtual nlohmann::json show_details(wallet::Operation /*operation*/, ByteView /*details*/) const {
    return nlohmann::json::object();
  }

  // Runs `done` once the wallet has read enough for `add_present` to be true of a committed request
  // of this contract. An error, which `is_repeat` alone may bring, becomes the call's answer.
  virtual void when_presentable(Context& /*context*/, const wallet::RequestState& /*state*/,
                                bool /*is_repeat*/, Callback<Result<>> done) const {
    done(Result<>());
  }

  // The rest are called for every contract's entries and requests.
  virtual void add_to_view(const wallet::HistoryEntry& /*entry*/, nlohmann::json& /*view*/) const {}
  // These two add what has become of an entry or a request since it committed.
  virtual void add_present(const wallet::Wallet& /*wallet*/, const wallet::HistoryEntry& /*entry*/,
                           nlohmann::json& /*view*/) const {}
  virtual void add_present(const wallet::Wallet& /*wallet*/, const wallet::RequestState& /*state*/,
                           nlohmann::json& /*view*/) const {}
  // Adds what a request means for the clerk who asks. Events and statements are the same for every
  // clerk, and so have none of it.
  virtual void add_for_caller(const Context& /*context*/, const Call& /*call*/,
                              const wallet::RequestState& /*state*/,
                              nlohmann::json& /*view*/) const {}
  // Whether `add_for_caller` would tell the caller to act, which it does only on fresh books, or
  // the view could otherwise take back what the wallet has said.
  virtual bool awaits_fresh_books(const Context& /*context*/, const Call& /*call*/,
                                  const wallet::RequestState& /*state*/) const {
    return false;
  }
  // Whether `add_for_caller` must tell the request's own clerk from a namesake.
  virtual bool leaves_its_clerk_a_duty(wallet::Operation /*operation*/) const { return false; }
  virtual void on_hold_ended(const wallet::RequestState& /*state*/) {}
  virtual void on_tried_again(const wallet::RequestState& /*state*/) {}
  virtual void on_outcome(const wallet::RequestState& /*state*/) {}
};

class Plugins {
 public:
  void add(std::unique_ptr<Plugin> plugin) { all_.push_back(std::move(plugin)); }
  const std::vector<std::unique_ptr<Plugin>>& all() const { return all_; }

  // Call it once, for the wallet that is being opened.
  wallet::Contracts make_contracts() {
    wallet::Contracts contracts;
    for (const auto& plugin : all_) {
      auto contract = plugin->make_contract();
      if (!contract) continue;
      contracts.push_back(std::move(contract));
      by_contract_.push_back(plugin.get());
    }
    return contracts;
  }

  const Plugin& owner_of(wallet::Operation operation, const wallet::Catalogue& catalogue) const {
    return *by_contract_.at(catalogue.index_of_contract(operation));
  }

  // The plugin of this class, which must be among them.
  template <class T>
  T& get() const {
    for (const auto& plugin : all_) {
      if (auto* found = dynamic_cast<T*>(plugin.get())) return *found;
    }
    halt("the service has this plugin", __FILE__, __LINE__);
  }

 private:
  std::vector<std::unique_ptr<Plugin>> all_;
  std::vector<const Plugin*> by_contract_;  // In the order of the wallet's contracts.
};

}  // namespace pledger::service
