// Gets a call answered, whichever validators and relays are down.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "ledger/genesis.h"
#include "protocol/call.h"
#include "wallet/link/feed_sources.h"
#include "wallet/link/hearsay.h"
#include "wallet/link/known_validators.h"
#include "wallet/link/lone_words.h"
#include "wallet/link/obstacles.h"
#include "wallet/link/retry_budget.h"
#include "wallet/link/retry_times.h"
#include "wallet/link/routes.h"
#include "wallet/link/seal_check.h"
#include "wallet/link/transport.h"
#include "wallet/link/validator_picker.h"

namespace pledger::wallet {

// A call goes on until it has a final answer or is cancelled: a timeout, an error from a relay,
// `unknown`, `unavailable` and `busy` only send it again. Its first copy leaves at once, so
// the caller must keep to the `pace`.
// Used from one loop. Callbacks run later than the call, and never after destruction.
class Client {
 public:
  using CallId = uint64_t;
  using Done = Callback<const protocol::Reply&>;

  using Validators = KnownValidators;

  struct Counts {
    uint64_t calls = 0;
    uint64_t envelopes = 0;  // One for each call, and one for each hedge or retry.
    uint64_t hedges = 0;
    uint64_t busy = 0;
  };

  // With `workers`, a busy wallet encrypts its envelopes there, so that its loop keeps up.
  Client(Loop& loop, Transport& transport, std::shared_ptr<const Validators> validators,
         Workers* workers = nullptr);
  ~Client();

  // The answer is `judged` or `invalid`. Each verdict on a transaction of format 3 is followed by a
  // Fetch of its path. For a commit, `on_path` gets whatever comes back, unchecked.
  using OnPath = std::function<void(ledger::Position, const std::vector<ledger::TreeHash>&)>;
  // The quickest validator may call a record committed and drop it. So one whose answer has proved
  // false begins at `any`, and so does one whose caller would only submit it afresh.
  // A Confirm begins at one that is `near`.
  enum class First : uint8_t { quick, near, any };
  CallId submit(ledger::Record record, Done done, OnPath on_path = {}, First first = First::quick);
  // It is sent once. `done` gets nothing unless the validator replies.
  using OnFetched = Callback<const std::optional<protocol::Fetched>&>;
  void fetch(uint32_t route, uint32_t validator, const protocol::Fetch& call, OnFetched done);
  // The answer is `confirmed`. It also finds a quick validator and a near relay, so
  // a `submit` in the next seconds is quick even if half of the validators are silent.
  // At a busy host it may wait for a moment, to share one call with other wallets.
  CallId confirm(Done done, protocol::Confirm call = {});
  // For a caller that will wait for the position. If other validators refute it before the feed has
  // shown it, `on_word` is called once more, with a lower one. Neither runs after `caller` has
  // ended.
  void confirm_to_await(const Lifetime& caller, LoneWords::HasSeen has_seen,
                        LoneWords::OnWord on_word);
  // Stops sending. A record that was already sent may still commit.
  void cancel(CallId call) { end(call); }
  // The same for later. It does nothing once the client is gone.
  Task canceller(CallId call) {
    return lifetime_.guard([this, call] { end(call); });
  }

  // Tells `observer` of every reply, final or not, and of the validator that gave it.
  using Observer = Callback<uint32_t, const protocol::Reply&>;
  void observe(Observer observer) { observer_ = std::move(observer); }
  // For measuring. It hears of the reply that ends a record's call, just before that call's `done`.
  void observe_verdicts(Observer observer) { verdict_observer_ = std::move(observer); }

  // `on_stall` runs again and again while calls get no answer. No record's answer is given until
  // `may_answer` returns true, which is asked every moment.
  void observe_outages(std::function<void()> on_stall, std::function<bool()> may_answer);

  // Turns to the newest set that `validators()` knows, as it does before each copy of a call.
  void follow_validators();
  // Tells `observer` of the present set now, and of each later one before a call is sent under it.
  using SetObserver = Callback<const ledger::ValidatorSet&>;
  void observe_validators(SetObserver observer);

  // The slower of the paces that the validators and this wallet's relays publish.
  Duration pace() const;
  Duration pace_of_validators() const;
  // The newest seal that validators have named, or 0. One of them cannot raise it.
  ledger::SealNumber newest_seal() const;
  // Those that have been submitted, and have no answer yet.
  size_t records_out() const { return open_records_; }
  // How long a record usually takes from here, or zero before any answer. Answers to Confirms tell
  // it too, and so do the calls of a host's other wallets.
  Duration usual_verdict_time() const {
    return routes_->verdict_times.usual(loop_.now(), kLongMemory);
  }
  // How long the oldest open call has waited.
  Duration longest_wait() const;
  // How long records have been out with no reply of any kind, as on a link that loses large
  // packets.
  Duration silence_on_records() const;
  // Why calls get no answer, once none has had one for a while.
  std::optional<Error> obstacle() const;
  const Validators& validators() const { return *validators_; }
  const Transport& transport() const { return transport_; }
  const Routes& routes() const { return *routes_; }
  FeedSources& feed_sources() { return feed_sources_; }
  SealCheck& seal_check() { return seal_check_; }
  const Counts& counts() const { return counts_; }

 private:
  struct OpenCall {
    std::shared_ptr<const protocol::Call> call;
    Done done;
    OnPath on_path;  // Set if a verdict is followed by a Fetch.
    Instant began;
    Instant last_sent;
    Instant due_at;                    // Of its timer.
    std::vector<uint32_t> waiting_on;  // The validators that hold a copy.
    std::vector<uint32_t> tried;       // In vain, since all last had their turn.
    bool has_tried_all = false;
    First first = First::quick;
    uint32_t copies = 0;
    size_t on_lost_route = 0;  // How many of `waiting_on` were out when a relay was lost.
    uint32_t first_route = 0;
    uint32_t last_route = 0;
    std::vector<uint32_t> tried_routes;  // Since all were last tried.
    uint32_t failures = 0;
    uint32_t busy_answers = 0;
    bool met_busy_validator = false;  // With its newest copy.
    std::optional<uint32_t> held_by;  // It answered `unknown` to the newest copy.
    uint32_t searches = 0;            // Confirms before this one that found only slow validators.
    uint64_t timer = 0;               // Only the newest timer counts.
    Timer waking;
    std::shared_ptr<SharedConfirm> carries;
  };
  struct Copy {
    CallId call;
    CallKind kind;
    uint32_t validator;
    uint32_t route;
    Instant sent;
    ledger::Epoch epoch;
    OnPath on_path;
  };
  struct PathFetch;

  CallId begin(protocol::Call call, Done done);
  CallId confirm_alone(Done done, protocol::Confirm call = {}, First first = First::near);
  void share_confirm(CallId id, OpenCall& open);
  void on_shared_answer(CallId id, const SharedConfirm::Answer& answer);
  void hear(const Copy& copy, const protocol::Reply& reply, Duration pace);
  std::optional<OpenCall> end(CallId id);
  void send_again(CallId id, OpenCall& open);
  bool may_hedge(CallId id, const OpenCall& open);
  void leave_route(uint32_t route);
  void send_overdue();
  void check_words_after(Duration delay);
  bool is_in_outage() const;
  void send_oldest_first(CallId id, OpenCall& open);
  void send_copy(CallId id, OpenCall& open);
  uint32_t next_validator(OpenCall& open, const protocol::Detours& detours) const;
  bool stays_home(const OpenCall& open) const;
  bool shows_life(const OpenCall& open) const;
  uint32_t next_route(OpenCall& open) const;
  Duration hedge_delay(const OpenCall& open) const;
  void send_after(CallId id, OpenCall& open, Duration delay);
  void encrypt_and_post(uint32_t route, uint32_t validator,
                        std::shared_ptr<const protocol::Call> call,
                        Callback<const crypto::Key&, const Response&> done);
  void on_response(const Copy& copy, const crypto::Key& reply_key, const Response& response);
  void on_answer(const Copy& copy, const protocol::Reply& reply);
  void fetch_path(const Copy& copy, const ledger::Receipt& receipt);
  void ask_for_path(const std::shared_ptr<PathFetch>& path, uint32_t validator);
  void ask_another_for_path(const std::shared_ptr<PathFetch>& path);
  void deliver(Done done, const protocol::Reply& reply);
  void learn_from(const Copy& copy, const protocol::Reply& reply);
  void on_copy_failed(const Copy& copy, bool is_busy);

  Loop& loop_;
  Transport& transport_;
  Workers* workers_;
  std::shared_ptr<const Validators> validators_;
  ledger::SharedSet set_;  // As the picker and the transport know it.
  ValidatorPicker picker_;
  const std::shared_ptr<Routes> routes_;
  const Routes::Observers::iterator among_observers_;
  std::vector<uint32_t> copies_by_route_;
  FeedSources feed_sources_;
  SealCheck seal_check_{loop_, transport_, *validators_};
  Obstacles obstacles_;
  LoneWords lone_words_;
  bool will_check_words_ = false;
  uint32_t answered_by_ = 0;
  Instant answered_at_;
  Instant record_answered_at_;
  Instant records_silent_since_;
  RetryTimes retry_times_;
  Hearsay<Duration> validators_pace_;
  RetryBudget budget_;
  Instant newest_answered_ = Instant::min();  // When the youngest answered record was sent.
  std::map<CallId, OpenCall> calls_;
  size_t open_records_ = 0;
  std::set<CallId> refused_;  // Records that wait to be sent again after `busy`.
  std::deque<std::pair<CallId, uint64_t>> overdue_;  // Waiting for `budget_`, with their timers.
  bool will_send_overdue_ = false;
  Observer observer_;
  Observer verdict_observer_;
  SetObserver set_observer_;
  std::function<void()> on_stall_ = [] {};
  std::function<bool()> may_answer_ = [] { return true; };
  Counts counts_;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
