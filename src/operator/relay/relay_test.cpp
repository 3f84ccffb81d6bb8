// The relay's own logic, on virtual time.
#include "relay/relay.h"

#include <gtest/gtest.h>

#include "protocol/detours.h"
#include "protocol/envelope.h"
#include "protocol/site_headers.h"
#include "relay/test_validators.h"
#include "testing/captured_log.h"
#include "testing/seeded_random.h"
#include "testing/virtual_loop.h"
#include "testing/virtual_process.h"

namespace pledger::relay {
namespace {

using namespace std::chrono_literals;
using ledger::Part;

constexpr uint32_t kValidators = 5;

net::HttpResponse response_of(const net::HttpReply& reply) {
  net::HttpResponse response{reply.status, reply.headers};
  for (const auto& piece : reply.body)
    response.body.insert(response.body.end(), piece->begin(), piece->end());
  return response;
}

class RelayCoreTest : public ::testing::Test, public Upstream {
 protected:
  struct Validator {
    Duration delay = 1ms;
    Duration feed_delay{};
    Duration detail_delay{};
    Duration certificate_delay{};
    size_t details_asked = 0;
    bool sends_meanwhile = false;  // The delay is a slow link's.
    std::function<void(ledger::SealFiles&)> alter;
    bool is_cut_off = false;  // From the others, so it has no new seal.
    std::string time_abroad{};
    bool has_later_release = false;
    bool lacks_update = false;  // It refuses any request that asks for one.
  };

  void request(const ledger::SharedSet&, ValidatorId to, const net::HttpRequest& request,
               Duration timeout, net::HttpDone done, const net::SharedControl& control) override {
    const auto finish = [done = std::make_shared<net::HttpDone>(std::move(done))](
                            Result<net::HttpResponse> outcome) {
      if (*done) std::exchange(*done, nullptr)(std::move(outcome));
    };
    const auto fail_now = [this, finish] {
      process.post([finish] { finish(fail("closed", "")); });
    };
    if (control) control->on_cancel = fail_now;
    if (request.method == "POST") calls_out[to].emplace_back(fail_now);
    if (request.method == "POST") headers_of_last_call = request.headers;
    ++asked[request.target];
    Validator& validator = validators[to];
    validator.details_asked += request.path().ends_with("detail") ? 1 : 0;
    auto reply = feed.answer(to, request.path(), validator.alter).value_or(net::HttpReply{});
    const bool is_feed = protocol::parse_feed_path(request.path()).has_value();
    if (request.method == "POST") reply.headers.emplace_back(protocol::kPaceHeader, "encrypted");
    if (const auto first = protocol::parse_updates_path(request.path()); first && announced) {
      reply = fanout::updates_reply(*announced, *first);
    }
    if (!validator.time_abroad.empty())
      reply.headers.emplace_back(protocol::kTimeAbroadHeader, validator.time_abroad);
    if (validator.is_cut_off) reply = {is_feed ? 204U : 503U};
    if (validator.lacks_update && net::find_header(request.headers, protocol::kUpdatesHeader)) {
      reply = {503};
    }
    if (validator.has_later_release && reply.status == 200 &&
        (is_feed || protocol::parse_updates_path(request.path()))) {
      Bytes body(100, 99);
      if (is_feed) protocol::append_feed_file(body = {}, Bytes(100, 99));
      reply.body = {net::share(std::move(body))};
    }
    process.after(validator.delay + (is_feed ? validator.feed_delay : 0s) +
                      (request.path().ends_with("detail") ? validator.detail_delay : 0s) +
                      (request.path().ends_with("certified") ? validator.certificate_delay : 0s),
                  [finish, reply] { finish(response_of(reply)); });
    for (Duration time = 100ms; control && validator.sends_meanwhile && time < validator.feed_delay;
         time += 100ms) {
      process.after(time, [control] { ++control->received_bytes; });
    }
    process.after(timeout, [finish] { finish(fail("timeout", "")); });
  }

  void hang_up(ValidatorId validator) override {
    ++hang_ups;
    for (const auto& fail_now : std::exchange(calls_out[validator], {})) fail_now();
  }

  void start(uint32_t feed_mbit = 0, const ledger::SharedSet& known = nullptr) {
    loop.clear();
    feed.certifiers = known;
    relay.emplace(Policy{.limits = {200, 192}, .feed_mbit = feed_mbit},
                  Ports{process, *this, process, *this, *this, [](const auto&) {}},
                  known ? known : ledger::ValidatorSet::of_founders(feed.charter));
    loop.run_for(1s);
  }

  void send(net::HttpRequest request, Callback<net::HttpResponse> done) {
    request.client_name = std::to_string(++members);
    relay->handle(std::move(request),
                  {[done = std::move(done)](const net::HttpReply& reply) mutable {
                    done(response_of(reply));
                  }});
  }

  net::HttpResponse fetch(net::HttpRequest request) {
    std::optional<net::HttpResponse> response;
    send(std::move(request), [&](net::HttpResponse given) { response = std::move(given); });
    EXPECT_TRUE(loop.run_until([&] { return response.has_value(); }, 20s));
    return response.value();
  }

  net::HttpResponse fetch(const protocol::FeedRange& range) {
    return fetch({.target = protocol::feed_path(range)});
  }
  unsigned call(uint32_t to) { return fetch({"POST", protocol::call_path(to)}).status; }

  void expect_true_files(const protocol::FeedRange& range) {
    Bytes expected;
    for (uint32_t index = 0; index < range.count; ++index)
      protocol::append_feed_file(expected,
                                 feed.files_of(range.first + index)[index_of(range.part)]);
    EXPECT_EQ(fetch(range).body, expected) << protocol::feed_path(range);
  }

  void expect_true_summary(ledger::SealNumber first, uint32_t count, ledger::SealNumber last) {
    const protocol::FeedRange range{
        .first = first, .count = count, .with_certificate = true, .is_summary = true};
    const net::HttpResponse response = fetch(range);
    const auto reply = protocol::read_scan_reply(range, response.body).value();
    EXPECT_EQ(ledger::read_summary(reply.files.front()).value(), feed.summary_of(first, last));
    EXPECT_TRUE(reply.certificate);
  }

  size_t summaries_asked() const {
    size_t count = 0;
    for (const auto& [path, times] : asked)
      count += path.find("summary") != std::string::npos ? times : 0;
    return count;
  }

  static void redate(ledger::SealFiles& files) {
    ledger::SealHeader header = ledger::read_header(files.front()).value();
    ++header.unix_time_ms;
    ledger::write_header(header, files);
  }

  testing::SeededRandom random{1};
  testing::VirtualLoop loop;
  testing::VirtualProcess process{loop};
  TestValidators feed{kValidators};
  std::array<Validator, kValidators> validators;
  std::array<std::vector<std::function<void()>>, kValidators> calls_out;
  ledger::SharedSet announced;  // By the validators, if they have changed.
  std::map<std::string, size_t> asked;
  net::Headers headers_of_last_call;
  size_t hang_ups = 0;
  size_t members = 0;
  std::optional<Relay> relay;
};

TEST_F(RelayCoreTest, SaysWhichValidatorsAreFarAndTakesNoBusyMomentForDistance) {
  const auto word = [&] {
    const net::HttpResponse ping = fetch({.target = "/readyz"});
    const net::HttpResponse reply = fetch({"POST", protocol::call_path(0)});
    const auto said = net::find_header(ping.headers, protocol::kDetoursHeader);
    EXPECT_EQ(said, net::find_header(reply.headers, protocol::kDetoursHeader));
    return std::string(said.value_or("nothing"));
  };
  start();
  EXPECT_EQ(word(), "nothing");
  validators[1].delay = 38ms;
  validators[3].delay = 196ms;
  loop.run_for(5s);
  EXPECT_EQ(word(), "nothing");
  loop.run_for(20s);
  EXPECT_EQ(word(), "01070");
  validators[3].delay = 1ms;
  loop.run_for(1s);
  EXPECT_EQ(word(), "01000");
}

TEST_F(RelayCoreTest, ItMakesTheNewestSummariesItselfAndEndsThemAtACertificate) {
  feed.certifies_every = 4;
  start();
  for (size_t rows = 0; rows < 11; ++rows) feed.close_seal(rows % 4);
  loop.run_for(2s);
  expect_true_summary(4, 1, 4);
  expect_true_summary(2, 9, 8);
  expect_true_summary(3, 64, 12);
  EXPECT_EQ(summaries_asked(), 0);

  const protocol::FeedRange uncertified{
      .first = 5, .count = 2, .with_certificate = true, .is_summary = true};
  EXPECT_TRUE(signed_scans_in(*ledger::ValidatorSet::of_founders(feed.charter), uncertified,
                              fetch(uncertified)));
}

TEST_F(RelayCoreTest, ItFetchesAnOldSummaryOnceAndNeverKeepsAnAlteredOne) {
  for (size_t rows = 0; rows < 60; ++rows) feed.close_seal(1 + rows % 3);
  start();
  const std::array<std::function<void(ledger::Summary&)>, 4> lies{
      [](auto& summary) { summary.outlines[1].hints[0].bytes[0] ^= 1; },
      [](auto& summary) { summary.outlines[1].hints.pop_back(); },
      [](auto& summary) { summary.outlines.erase(summary.outlines.begin()); },
      [](auto& summary) { summary.cover.nodes[0].bytes[0] ^= 1; }};
  for (ledger::SealNumber first = 1; const auto& lie : lies) {
    feed.alter_summary = [&](uint32_t id, ledger::Summary& summary) {
      if (id > 0) lie(summary);
    };
    first += 8;
    expect_true_summary(first, 8, first + 7);
    const size_t before = summaries_asked();
    expect_true_summary(first, 8, first + 7);
    EXPECT_EQ(summaries_asked(), before);
  }
}

TEST_F(RelayCoreTest, ItMirrorsTheFeedOnlyWhileThatHasReaders) {
  start();
  const auto downloads_a_new_seal = [&] {
    const ledger::SealNumber seal = feed.close_seal(1);
    loop.run_for(2s);
    return asked.contains(protocol::feed_path({.first = seal, .part = Part::detail}));
  };
  loop.run_for(1min);
  EXPECT_FALSE(downloads_a_new_seal());
  EXPECT_EQ(as_text(fetch({.target = protocol::kNewestSealPath}).body), "2");
  expect_true_files({2});
  EXPECT_TRUE(downloads_a_new_seal());
  expect_true_summary(2, 2, 3);
}

TEST_F(RelayCoreTest, AScanFileDoesNotWaitForItsDetailFile) {
  start();
  for (Validator& validator : validators) validator.detail_delay = 900ms;
  const ledger::SealNumber seal = feed.close_seal(2);
  const Instant closed_at = loop.now();
  expect_true_files({seal});
  expect_true_summary(seal, 1, seal);
  EXPECT_LT(loop.now() - closed_at, 100ms);
  loop.run_for(700ms);
  expect_true_files({.first = seal, .part = Part::detail});
  EXPECT_LT(loop.now() - closed_at, 1s);  // So it was not asked for afresh.
}

TEST_F(RelayCoreTest, ANewFileThatIsComingSlowlyIsAskedForOnce) {
  start();
  validators.fill({.feed_delay = 750ms, .sends_meanwhile = true});
  const protocol::FeedRange range{.first = feed.close_seal(2), .part = Part::detail};
  loop.run_for(3s);
  expect_true_files(range);
  EXPECT_EQ(asked[protocol::feed_path(range)], 1);
}

TEST_F(RelayCoreTest, FilesComeFromNearbyThoughAFarValidatorHasTheCertificateFirst) {
  validators.fill({.delay = 96ms});
  validators[0] = validators[1] = {.certificate_delay = 900ms};
  start();
  for (int seal = 0; seal < 10; ++seal)
    expect_true_files({.first = feed.close_seal(2), .part = Part::detail});
  for (const size_t far : {2, 3, 4}) EXPECT_EQ(validators[far].details_asked, 0);
}

TEST_F(RelayCoreTest, AFetchLeavesWithTheNextCallToItsValidatorOrAfterAMoment) {
  start();
  for (const uint32_t to : {1, 2}) {
    send({"POST", protocol::call_path(to), {}, Bytes(protocol::size_of_fetch_envelope())},
         [](const auto&) {});
  }
  EXPECT_EQ(call(1), 200);
  EXPECT_EQ(calls_out[1].size(), 2);
  EXPECT_EQ(calls_out[2].size(), 0);
  loop.run_for(50ms);
  EXPECT_EQ(calls_out[2].size(), 1);
}

TEST_F(RelayCoreTest, ItNamesAValidatorWhoseListItCannotReadOnceAndGoesOn) {
  const testing::CapturedLog log;
  validators[3].has_later_release = true;
  start();
  loop.run_for(10s);
  EXPECT_EQ(log.count("validator 3 says that the list of validators has a form"), 1);
  const ledger::SealNumber seal = feed.close_seal();
  expect_true_files({seal});
}

TEST_F(RelayCoreTest, ItCountsTheTimeThatAValidatorsRecordsSpendAbroadAsDistance) {
  validators.fill({.delay = 600ms});
  validators[0] = {.time_abroad = "900"};
  validators[1].time_abroad = "nonsense";
  start();
  const net::HttpResponse ping = fetch({.target = "/readyz"});
  EXPECT_EQ(net::find_header(ping.headers, protocol::kDetoursHeader), "c0000");
}

TEST_F(RelayCoreTest, ItSendsWalletsPastItsOwnSiteWhileThatCatchesUp) {
  validators.fill({.delay = 95ms});
  validators[0] = validators[1] = {.is_cut_off = true};
  start();
  const auto word = [&] {
    loop.run_for(1s);
    const net::HttpResponse ping = fetch({.target = "/readyz"});
    return std::string(net::find_header(ping.headers, protocol::kDetoursHeader).value_or(""));
  };
  EXPECT_EQ(word(), "--333");
  validators[4].is_cut_off = true;  // With no majority ready, nobody is preferred.
  EXPECT_EQ(word(), "00333");
  validators[0].is_cut_off = false;
  EXPECT_EQ(word(), "0-333");
  validators[1].is_cut_off = false;
  EXPECT_EQ(word(), "00333");
}

TEST_F(RelayCoreTest, ItTellsAValidatorInAnotherSiteThatACallComesFromAfar) {
  validators[1].delay = 95ms;
  start();
  for (const uint32_t id : {0, 1}) {
    ASSERT_EQ(call(id), 200);
    EXPECT_EQ(net::find_header(headers_of_last_call, protocol::kFromAfarHeader).has_value(),
              id == 1);
  }
}

TEST_F(RelayCoreTest, ItTellsAValidatorHowManyUpdatesItsLedgerMustHaveToTakeACall) {
  start(0, feed.with_the_last_leaving());
  ASSERT_EQ(call(0), 200);
  EXPECT_EQ(net::find_header(headers_of_last_call, protocol::kUpdatesHeader), "1");
}

TEST_F(RelayCoreTest, ItServesTheTrueLedgerOnceFoundersOnOldDisksHaveGivenUpALongerOne) {
  start(0, feed.with_the_last_leaving());
  const ledger::SealNumber first = feed.close_seal();
  expect_true_files({first});

  feed.switch_history();
  for (Validator& validator : validators) validator.lacks_update = true;
  for (int seals = 0; seals < 80; ++seals) feed.close_seal();
  loop.run_for(10s);
  EXPECT_EQ(fetch({.target = "/readyz"}).status, 503);
  EXPECT_EQ(fetch({first + 1}).status, 503);
  EXPECT_EQ(fetch({.first = first, .part = Part::evidence}).status, 503);

  feed.switch_history();
  for (Validator& validator : validators) validator.lacks_update = false;
  const ledger::SealNumber seal = feed.close_seal();
  loop.run_for(1s);
  expect_true_files({first});
  expect_true_files({seal});

  start(0, feed.with_the_last_leaving());
  expect_true_files({seal});
}

TEST_F(RelayCoreTest, ItDropsTheFoundersSealsWhenItHearsLateOfTheChange) {
  feed.close_seal();
  const ledger::SealNumber true_last = feed.close_seal();
  feed.switch_history();
  while (feed.close_seal() < true_last) continue;
  for (const int more_seals : {0, 12}) {
    SCOPED_TRACE(more_seals);
    for (int seals = 0; seals < more_seals; ++seals) feed.close_seal();
    announced = nullptr;
    start();

    feed.switch_history();
    feed.certifiers = announced = feed.with_the_last_leaving();
    loop.run_for(2s);
    expect_true_files({true_last});
    if (more_seals > 0) {
      const ledger::SealNumber next = feed.close_seal();
      loop.run_for(1s);
      asked.clear();
      expect_true_files({next});
      EXPECT_EQ(asked[protocol::feed_path({next})], 0);  // It mirrors the true ledger again.
    }
    feed.switch_history();
  }
}

TEST_F(RelayCoreTest, ItSaysWhyItServesNoSealOfALaterFormat) {
  start();
  const testing::CapturedLog log;
  for (Validator& validator : validators) validator.has_later_release = true;
  feed.close_seal();
  loop.run_for(10s);
  EXPECT_EQ(log.count("seal 2 in a format that this release cannot read"), 1);
}

TEST_F(RelayCoreTest, ItPassesOnAValidatorsPaceAndPublishesItsOwnWhileItsLinkIsFull) {
  start(1);
  EXPECT_EQ(
      net::find_header(fetch({"POST", protocol::call_path(0)}).headers, protocol::kPaceHeader),
      "encrypted");
  const auto pace = [&] {
    return protocol::read_pace(
        net::find_header(fetch({2}).headers, protocol::kPaceHeader).value_or(""));
  };
  feed.close_seal();
  EXPECT_EQ(pace(), 0s);
  for (int request = 0; request < 3000; ++request) {
    send({.target = protocol::feed_path({2})}, [](const auto&) {});
    loop.run_for(1ms);
  }
  EXPECT_GT(pace(), 1s);
  loop.run_for(10s);
  EXPECT_EQ(pace(), 0s);
}

TEST_F(RelayCoreTest, ASealIsReadOnceAndReachesItsReadersInAFreshOrder) {
  start();
  std::set<std::vector<int>> orders;
  for (ledger::SealNumber seal = 2; seal < 6; ++seal) {
    std::vector<int> order;
    for (int reader = 0; reader < 500; ++reader) {
      send({.target = protocol::feed_path({seal})}, [&, reader](const net::HttpResponse& response) {
        if (response.status == 200) order.push_back(reader);
      });
    }
    loop.run_for(100ms);
    feed.close_seal();
    loop.run_for(100ms);
    EXPECT_EQ(order.size(), 500);
    EXPECT_EQ(asked[protocol::feed_path({seal})], 1);
    EXPECT_EQ(asked[protocol::feed_path({seal, 1, Part::detail})], 1);
    orders.insert(order);
  }
  EXPECT_EQ(orders.size(), 4);
}

TEST_F(RelayCoreTest, OneValidatorsFalseSealsReachNobody) {
  const std::vector<std::function<void(ledger::SealFiles&)>> lies{redate,
                                                                  [](ledger::SealFiles& files) {
                                                                    files[0].back() ^= 1;
                                                                    files[1].back() ^= 1;
                                                                  }};
  for (int seal = 0; seal < 40; ++seal) feed.close_seal();
  for (int trial = 0; trial < 20; ++trial) {
    validators.fill({.delay = 5ms});
    validators[trial % kValidators] = {.alter = lies[trial % 2]};  // And it is the quickest.
    start();
    for (const Part part : {Part::scan, Part::detail}) {
      expect_true_files({1, 1, part});
      expect_true_files({feed.close_seal(), 1, part});
    }
    for (ledger::SealNumber seal = 2; seal < 12; ++seal) expect_true_files({seal, 1 + trial % 3U});
  }
}

TEST_F(RelayCoreTest, AnOldSealThatOnlyOneValidatorHasSignedIsNotServed) {
  feed.certifies_every = 64;
  for (int seal = 0; seal < 20; ++seal) feed.close_seal();
  start();
  for (size_t id = 1; id < kValidators; ++id) validators[id].feed_delay = 1h;
  loop.run_for(1s);
  EXPECT_EQ(fetch({2}).status, 503);
  EXPECT_EQ(fetch({.first = 2, .with_certificate = true}).status, 503);
  validators[3] = {};
  expect_true_files({2});
}

TEST_F(RelayCoreTest, ANewSealIsServedOnlyUnderACertificateHoweverManyValidatorsGiveIt) {
  start();
  validators.fill({.alter = redate});
  const protocol::FeedRange range{.first = feed.close_seal(), .with_certificate = true};
  EXPECT_EQ(fetch(range).status, 204);
  validators[3] = {};
  EXPECT_EQ(fetch(range).body, response_of(*feed.answer(3, protocol::feed_path(range))).body);
}

TEST_F(RelayCoreTest, ALaterCertificateCoversTheSealsThatHaveNone) {
  feed.certifies_every = 64;
  validators.fill({.delay = 5ms});
  validators[2] = {.alter = redate};
  start();
  for (int seal = 0; seal < 20; ++seal) feed.close_seal();
  loop.run_for(2s);
  asked.clear();
  expect_true_files({2, 20});
  EXPECT_EQ(asked[protocol::feed_path({2, 20})], 0);
}

TEST_F(RelayCoreTest, AfterARecoveryItDropsTheSealsThatWereLeftOutAndTakesNoMoreOfThem) {
  const ledger::SealNumber kept = feed.close_seal();
  start();
  const ledger::SealNumber lost = feed.close_seal();
  feed.close_seal();
  expect_true_files({feed.close_seal()});

  announced = feed.recovered_at(kept);
  loop.run_for(1s);
  EXPECT_EQ(fetch({lost}).status, 204);
  EXPECT_EQ(fetch({feed.close_seal()}).status, 204);
  EXPECT_EQ(as_text(fetch({.target = protocol::kNewestSealPath}).body), std::to_string(kept));
  EXPECT_NE(call(4), 200);
  EXPECT_EQ(call(1), 200);

  feed.certifiers = announced;
  expect_true_files({lost});
}

TEST_F(RelayCoreTest, WithNoCertificateItTakesARecoveryThoughItHeardALostChangeFirst) {
  const ledger::SealNumber kept = feed.close_seal();
  announced = feed.with_the_last_leaving();  // These voters have certified nothing.
  start();
  loop.run_for(2s);
  ASSERT_EQ(call(2), 200);

  feed.certifiers = announced = feed.recovered_at(kept);
  loop.run_for(2s);
  EXPECT_NE(call(2), 200);
  EXPECT_EQ(call(1), 200);
}

TEST_F(RelayCoreTest, TheGenesisIsReadOnceAndOtherOldRangesOnceForAllWhoWait) {
  for (int seal = 0; seal < 20; ++seal) feed.close_seal();
  start();
  for (int reader = 0; reader < 9; ++reader)
    send({.target = protocol::feed_path({2, 5})}, [](const auto&) {});
  expect_true_files({2, 5});
  for (int reader = 0; reader < 9; ++reader) expect_true_files({1});
  EXPECT_EQ(asked[protocol::feed_path({2, 5})], 1);
  EXPECT_EQ(asked[protocol::feed_path({1})], 1);
}

TEST_F(RelayCoreTest, BanksThatAreBehindShareOldDetailFilesWhateverRangesTheyAskFor) {
  for (int seal = 0; seal < 20; ++seal) feed.close_seal(2);
  start();
  expect_true_files({2, 6});
  expect_true_files({2, 6, Part::detail});
  asked.clear();
  expect_true_files({3, 2, Part::detail});
  EXPECT_EQ(fetch({6, 4, Part::detail}).body, fetch({6, 2, Part::detail}).body);
  for (const auto& [path, times] : asked) EXPECT_FALSE(path.ends_with("detail")) << path;
}

TEST_F(RelayCoreTest, AFalseOldDetailFileIsNeverServedAgain) {
  for (int seal = 0; seal < 20; ++seal) feed.close_seal(2);
  start();
  expect_true_files({2});  // The relay then knows this seal's header, and not the next one's.
  for (const ledger::SealNumber seal : {2, 3}) {
    const protocol::FeedRange range{seal, 1, Part::detail};
    validators.fill({.alter = [](auto& files) { files[index_of(Part::detail)].back() ^= 1; }});
    EXPECT_EQ(fetch(range).status, 200);
    validators.fill({});
    expect_true_files(range);
  }
}

TEST_F(RelayCoreTest, ARangeThatIsWantedAgainAndAgainComesFromEveryValidatorInTurn) {
  for (int seal = 0; seal < 20; ++seal) feed.close_seal(2);
  validators.fill({.alter = [](auto& files) { files[index_of(Part::detail)].back() ^= 1; }});
  validators.back() = {.delay = 80ms};
  start();
  for (size_t liar = 1; liar < kValidators; ++liar) fetch({2, 3, Part::detail});
  expect_true_files({3, 2, Part::detail});
  expect_true_files({7, 2, Part::detail});
}

TEST_F(RelayCoreTest, TwoValidatorsOfOneOperatorAreOneWord) {
  feed.charter.validators[1].operator_name = feed.charter.validators[0].operator_name;
  feed.certifies_every = 64;
  for (int seal = 0; seal < 20; ++seal) feed.close_seal();
  validators.fill({.delay = 80ms});
  validators[0] = validators[1] = {.alter = redate};
  start();
  expect_true_files({2});
}

TEST_F(RelayCoreTest, AnOldRangeThatIsComingSlowlyIsAskedForOnce) {
  for (int seal = 0; seal < 20; ++seal) feed.close_seal();
  start();
  validators.fill({.feed_delay = 10s, .sends_meanwhile = true});
  const protocol::FeedRange range{2, 5, Part::detail};
  expect_true_files(range);
  EXPECT_EQ(asked[protocol::feed_path(range)], 1);
}

TEST_F(RelayCoreTest, OldRangesPastTheBoundAreRefusedAtOnceAndNewSealsStillFlow) {
  for (int seal = 0; seal < 200; ++seal) feed.close_seal();
  start();
  validators.fill({.feed_delay = 200ms});
  size_t refused = 0;
  for (ledger::SealNumber seal = 2; seal < 102; ++seal) {
    send({.target = protocol::feed_path({seal})},
         [&](const auto& response) { refused += response.status == 429; });
  }
  loop.run_for(1ms);
  EXPECT_EQ(refused, 52);
  expect_true_files({feed.close_seal()});
}

TEST_F(RelayCoreTest, AValidatorThatIsSilentWhileOthersAnswerIsLostWithItsCalls) {
  start();
  validators[2].delay = 1h;
  const Instant began = loop.now();
  EXPECT_EQ(call(2), 503);
  EXPECT_LT(loop.now() - began, 600ms);
  EXPECT_EQ(asked[protocol::call_path(2)], 1);
  EXPECT_EQ(call(2), 503);
  EXPECT_EQ(asked[protocol::call_path(2)], 1);
  validators[2] = {};
  loop.run_for(2500ms);
  EXPECT_EQ(call(2), 200);
}

TEST_F(RelayCoreTest, ItKeepsItsConnectionToAFarValidatorWhoseProbesMeetAQueue) {
  validators[2].delay = 100ms;
  start();
  validators[2].delay = 900ms;
  loop.run_for(5s);
  EXPECT_EQ(hang_ups, 0);
}

TEST_F(RelayCoreTest, OnFullLinksItWaitsSomeSecondsForFilesThatAreLateNearby) {
  for (const uint32_t far : {2, 3, 4}) validators[far].delay = 100ms;
  start();
  expect_true_files({feed.close_seal()});
  for (const uint32_t far : {2, 3, 4}) validators[far].delay = 200ms;
  loop.run_for(1s);
  const auto asked_abroad_with = [&](Duration lateness) {
    for (const uint32_t near : {0, 1}) validators[near].detail_delay = lateness;
    expect_true_files({feed.close_seal(2)});
    loop.run_for(5s);
    return validators[2].details_asked + validators[3].details_asked + validators[4].details_asked;
  };
  EXPECT_EQ(asked_abroad_with(2s), 0);
  EXPECT_GT(asked_abroad_with(1h), 0);
}

TEST_F(RelayCoreTest, NobodyIsBlamedForALateFeedOrForTheRelaysOwnDelay) {
  start();
  validators[1].feed_delay = 1h;
  for (int seal = 0; seal < 20; ++seal) expect_true_files({feed.close_seal()});
  for (Validator& validator : validators) validator.delay = 900ms;
  loop.run_for(5s);
  validators.fill({});
  for (int stall = 0; stall < 20; ++stall) {
    loop.run_for(1013ms);
    process.pause();
    loop.run_for(3s);
    process.resume();
  }
  EXPECT_EQ(hang_ups, 0);
}

TEST_F(RelayCoreTest, TheFeedGoesOnWhenTheNearestValidatorsAreCutOff) {
  validators.fill({.delay = 30ms});
  validators[0] = validators[1] = {};
  start();
  validators[0].is_cut_off = validators[1].is_cut_off = true;
  for (int seal = 0; seal < 20; ++seal) expect_true_files({feed.close_seal()});
  EXPECT_EQ(fetch({.target = "/readyz"}).status, 200);
  for (Validator& validator : validators) validator.is_cut_off = true;
  loop.run_for(2s);  // Longer than an election.
  EXPECT_EQ(fetch({.target = "/readyz"}).status, 503);
}

TEST_F(RelayCoreTest, OnTheSmallerSideOfASplitItSaysSoAsSoonAsItsValidatorsDo) {
  start();
  validators[2] = validators[3] = validators[4] = {.delay = 1h};
  loop.run_for(1s);
  EXPECT_EQ(fetch({.target = "/readyz"}).status, 200);
  validators[0].is_cut_off = validators[1].is_cut_off = true;
  loop.run_for(400ms);
  EXPECT_EQ(fetch({.target = "/readyz"}).status, 503);
  EXPECT_EQ(fetch({2}).status, 503);
}

TEST_F(RelayCoreTest, ItSkipsToTheNewestSealsAfterAnOutage) {
  start();
  validators.fill({.delay = 1h});
  loop.run_for(5s);
  EXPECT_EQ(fetch({2}).status, 503);
  for (int seal = 0; seal < 500; ++seal) feed.close_seal();
  validators.fill({});
  loop.run_for(3s);
  expect_true_files({feed.close_seal()});
  EXPECT_EQ(asked[protocol::feed_path({250})], 0);
  expect_true_files({250});
}

}  // namespace
}  // namespace pledger::relay
