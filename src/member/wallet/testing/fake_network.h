// For tests of wallets: relays and validators on virtual time, in front of one ledger in memory.
#pragma once

#include <functional>

#include "consortium/testing/test_ledger.h"
#include "protocol/envelope.h"
#include "protocol/pace_setter.h"
#include "testing/virtual_loop.h"
#include "wallet/link/client.h"
#include "wallet/testing/light_server.h"

namespace pledger::wallet {

class FakeNetwork final : public Transport {
 public:
  enum class Health : uint8_t {
    up,
    refusing,        // The relay answers with an error at once.
    silent,          // Nothing comes back.
    unavailable,     // It says so, in an encrypted reply.
    busy,            // Likewise.
    losing_replies,  // Records are judged, and then nothing comes back.
    short_of_room,   // It is busy for records and for a probe of its room, and confirms otherwise.
  };
  struct Validator {
    Health health = Health::up;
    Duration extra_delay{};  // On the way to it.
    Duration extra_hold{};   // Inside it, for records.
    // Changes what it says of the newest seal.
    std::function<void(protocol::Reply&)> lie = nullptr;
    std::optional<Duration> false_pace;
    std::function<void(protocol::Fetched&)> lie_in_fetch = nullptr;
    bool are_links_full = false;
  };
  struct Relay {
    bool silent = false;
    bool refuses = false;           // Nothing listens, so every request fails at once.
    Duration feed_delay{};          // Added to each reply with seals.
    Duration time_for_each_seal{};  // Likewise, as when validators must rebuild them.
    Duration extra_delay{};         // For calls and pings.
    Instant connected_at{};         // Calls and pings wait until then.
    bool stops_midway = false;      // In each reply with seals.
    bool drops_calls = false;
    bool limits_feed = false;  // The member has used up its allowance.
    // Its feed ends at this seal.
    std::optional<ledger::SealNumber> stuck_at;
    // Changes a feed file on its way.
    std::function<void(ledger::SealNumber, ledger::Part, Bytes&)> tamper;
    // This many validators sign whatever it has changed. It forges the rest of the certificate.
    uint32_t helpers = 0;
    bool drops_certificates = false;
    Duration pace{};
    size_t feed_requests = 0;  // That it has been sent.
    std::function<void(ledger::Summary&)> tamper_with_summary = nullptr;
    std::optional<uint32_t> passes_only_to{};  // It says that it cannot reach other validators.
    std::optional<std::string> operator_name{};
    bool is_beside_validator = false;
    // Its site is cut off from the majority, so it replies at once that it can reach no validator.
    bool is_cut_off = false;
    bool says_it_is_cut_off = false;  // To pings.
    size_t calls = 0;                 // That it has been sent.
  };

  // It seals every 250 ms. The ledger may also be used directly.
  FakeNetwork(testing::VirtualLoop& loop, consortium::TestLedger& ledger, uint32_t validators = 5,
              uint32_t relays = 2);

  const std::shared_ptr<const Client::Validators>& directory() const { return directory_; }

  uint32_t routes() const override { return relays.size() - feed_relays; }
  uint32_t sources() const override { return relays.size(); }
  bool has_feed_relays() const override { return feed_relays > 0; }
  std::string operator_of(uint32_t route) const override {
    return relays.at(route).operator_name.value_or(Transport::operator_of(route));
  }
  bool is_beside_validator(uint32_t route) const override {
    return relays.at(route).is_beside_validator;
  }
  void post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout,
            Callback<Response> done) override;
  void get_updates(uint32_t source, uint64_t first, Duration timeout,
                   Callback<Response> done) override;
  void ping(uint32_t route, Duration timeout, Callback<Response> done) override;
  void get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
           const net::SharedControl& control, Callback<Response> done) override;

  std::vector<Validator> validators;
  std::vector<Relay> relays;
  uint32_t feed_relays = 0;  // This many of the last relays serve only the feed.
  Duration one_way = std::chrono::milliseconds(2);
  Duration commit_time = std::chrono::milliseconds(20);
  Duration confirm_time{};
  Duration error_of_wallets_clocks{};  // How far the loop's calendar is ahead of the validators'.
  // Each record's envelope takes its turn for this long, in one queue.
  Duration verifying_time{};
  // Past this, the queue refuses with `busy`.
  Duration longest_queue = Duration::max();
  // The seals that have a certificate of their own, besides the newest.
  std::function<bool(ledger::SealNumber)> keeps_certificate = [](ledger::SealNumber) {
    return true;
  };
  ledger::Position served_from = 0;  // To light wallets.
  ledger::SealNumber summaries_from = 0;
  size_t max_reply_bytes = protocol::kMaxFeedBytes;
  Duration time_for_each_feed_byte{};  // Replies share the link, and take turns.

  struct Envelope {
    Instant arrived;
    size_t bytes = 0;
    protocol::Call call;
  };

  struct FetchSeen {
    Instant sent;
    size_t bytes = 0;
    uint32_t validator = 0;
    protocol::Fetch call;
    uint32_t route = 0;
  };

  std::vector<FetchSeen> fetches;            // These are left out of the next two.
  std::vector<Envelope> envelopes;           // Those that a validator opened.
  std::vector<uint32_t> called;              // The validator of each envelope.
  std::vector<protocol::FeedRange> fetched;  // Each request for the feed.
  size_t most_open_for_a_seal = 0;           // Requests for the feed, at once.
  size_t feed_bytes = 0;                     // In the replies to those.

  // The banks begin a new epoch after that seal, with the same validators.
  void recover(ledger::SealNumber kept);

  // The constructor calls it. Call it again after clearing the loop.
  void keep_sealing();

 private:
  using Pending = std::shared_ptr<Callback<Response>>;

  Pending expect(Duration timeout, Callback<Response> done);
  void respond(const Pending& pending, Duration delay, Response response);
  Duration delay_at(const Relay& relay) const;
  void take_call(uint32_t validator, size_t bytes, const protocol::OpenedCall& opened,
                 const Pending& pending);
  void take_fetch(uint32_t validator, const protocol::OpenedCall& opened, Instant hold_until,
                  const Pending& pending);
  protocol::Reply answer(Health health, const Result<protocol::Call>& call);
  void serve(uint32_t source, const protocol::FeedRange& range, Instant hold_until,
             const Pending& pending, const net::SharedControl& control);
  Response files_reply(const Relay& relay, const protocol::FeedRange& range,
                       ledger::SealNumber last);
  Response summary_reply(const Relay& relay, const protocol::FeedRange& range,
                         ledger::SealNumber last);
  Bytes certificate(const Relay& relay, ledger::SealNumber seal, const ledger::SealHeader& shown);
  const Bytes& file(ledger::SealNumber seal, ledger::Part part);

  testing::VirtualLoop& loop_;
  consortium::TestLedger& ledger_;
  std::vector<crypto::Key> keys_;
  std::deque<crypto::Signer> signers_;
  ledger::SharedSet set_;
  std::map<ledger::SealNumber, ledger::Certificate> certificates_;
  std::shared_ptr<const Client::Validators> directory_;
  std::vector<ledger::SealFiles> files_;
  std::optional<LightServer> light_server_{ledger_.seals()};
  std::map<protocol::FeedRange, size_t> open_requests_;
  ledger::SealNumber wanted_seal_ = 0;
  ledger::Position committed_ = 0;
  Instant link_free_at_;
  Instant verifier_free_at_;
  protocol::ValidatorPace pace_;  // All validators share one queue, and so one pace.
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
