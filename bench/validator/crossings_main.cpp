// Runs real validators in virtual time across a file's regions, and counts the bytes that cross
// between regions by kind of message. Only the network and the proofs take time in it.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/core/demangle.hpp>
#include <random>

#include "base/percentile.h"
#include "regions/world.h"
#include "validator/lanes.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;
using regions::RegionId;

struct Options {
  std::string regions = "bench/regions.json";
  ValidatorId validators = 60;
  double rate = 1460;
  int seconds_of_peak = 2;
  double share_of_peak = 0.9;
  int warm_up_seconds = 30;
  std::string leader;
  bool old_links = false;
  std::string lost;
  std::string degraded;
  std::vector<ValidatorId> faithless;
  uint32_t seed = 1;
};

constexpr double kLossWhenDegraded = 0.005;
constexpr Duration kShortestDegraded = 100ms;  // Of a round trip.

constexpr size_t kSegmentBytes = 1448;
constexpr size_t kHeaderBytes = 52;  // Of IP and TCP. An acknowledgement has nothing else.
constexpr size_t kFrameBytes = 4;
constexpr size_t kRecordBytes = 22;  // Of TLS, for each write.

std::string kind_of(ByteView bytes) {
  const auto name = [](const auto& one) {
    const std::string whole = boost::core::demangle(typeid(one).name());
    return whole.substr(whole.rfind(':') + 1);
  };
  const Message message = decode_message(bytes).value();
  const auto* inner = std::get_if<order::Message>(&message);
  return inner != nullptr ? "order: " + std::visit(name, inner->body) : std::visit(name, message);
}

class Model {
 public:
  explicit Model(const Options& options)
      : options_(options),
        world_(regions::read_world(options.regions).value()),
        homes_(world_.place_validators(options.validators)),
        story_(options.validators, 2, {.seals_in_log = 12}),
        waits_(world_.size()) {
    for (const ValidatorId id : story_.cluster.all())
      story_.cluster.set_proof_time(id, [] { return 2ms; });
    if (!options.leader.empty()) elect_in(world_.find(options.leader).value());
    for (const ValidatorId id : story_.cluster.all())
      story_.cluster.set_old_links(id, options.old_links);
    story_.cluster.set_network(std::bind_front(&Model::delay, this));
  }

  void run() {
    story_.loop.run_for(std::chrono::seconds(options_.warm_up_seconds));
    counts_.clear();
    if (!options_.degraded.empty()) degraded_ = world_.find(options_.degraded).value();
    if (!options_.lost.empty()) lost_ = world_.find(options_.lost).value();
    is_cut_ = lost_.has_value();
    for (RegionId peak = 0; peak < world_.size(); ++peak)
      play_peak(peak, options_.seconds_of_peak * 1s);
    if (lost_) play_return();
    const auto counts = counts_;
    story_.loop.run_for(3s);
    report(counts);
  }

 private:
  struct Count {
    double messages = 0;
    double bytes = 0;
    double headers = 0;
  };
  struct Connection {
    Instant written_at;
    Instant arrives_at;
    size_t unacknowledged = 0;
  };

  Instant now() const { return story_.loop.now(); }

  void elect_in(RegionId region) {
    while (homes_[story_.leader()] != region) {
      const ValidatorId leader = story_.leader();
      story_.cluster.kill(leader);
      story_.loop.run_for(1s);
      story_.cluster.start(leader);
      PLEDGER_CHECK(story_.cluster.run_until_ready());
    }
  }

  // Only what follows the return is reported.
  void play_return() {
    const Instant began = counted_from_ = now();
    const double missed = std::exchange(offered_, 0);
    counts_.clear();
    waits_.assign(world_.size(), {});
    is_cut_ = false;
    const auto is_back = [&](ValidatorId id) {
      return story_.status(id).serving &&
             story_.status(id).seal + 2 >= story_.status(story_.leader()).seal;
    };
    for (RegionId peak = 0; !std::ranges::all_of(story_.cluster.all(), is_back); ++peak)
      play_peak(peak % world_.size(), 500ms);
    fmt::print("{} missed {} transactions, and caught up in {} s, with {:.0f} more\n",
               options_.lost, missed, (now() - began) / 1.0s, offered_);
  }

  void play_peak(RegionId peak, Duration span) {
    if (peak == lost_) peak = (peak + 1) % world_.size();
    const ledger::Anchor anchor =
        story_.newest_anchor(std::ranges::find(homes_, peak) - homes_.begin());
    std::exponential_distribution<double> gap(options_.rate / 1e6);
    for (const Instant end = now() + span; now() < end; ++offered_) {
      story_.loop.run_for(Duration(std::llround(gap(random_))));
      const bool is_of_peak = std::bernoulli_distribution(options_.share_of_peak)(random_);
      ValidatorId origin = 0;
      do origin = random_() % options_.validators;
      while (homes_[origin] == lost_ ||
             (world_.size() > 2 && (homes_[origin] == peak) != is_of_peak));
      story_.cluster.call(origin, story_.transaction(anchor),
                          [this, origin, began = now()](const protocol::Reply& reply) {
                            if (!is_committed(reply) || began < counted_from_) return;
                            waits_[homes_[origin]].push_back((now() - began) / 1.0ms);
                            rows_[reply.receipt.position] = homes_[origin];
                          });
    }
  }

  // A lost packet is sent again after a round trip, and holds up those behind it.
  std::optional<Duration> delay(ValidatorId from, ValidatorId to, ByteView bytes) {
    Duration round_trip = world_.round_trips[homes_[from]][homes_[to]];
    if (homes_[from] == homes_[to]) {
      return is_withheld(from, bytes) ? std::nullopt : std::optional(round_trip / 2);
    }
    if (is_cut_ && (homes_[from] == lost_ || homes_[to] == lost_)) return std::nullopt;
    const bool is_degraded =
        (homes_[from] == degraded_ || homes_[to] == degraded_) && round_trip > kShortestDegraded;
    if (is_degraded) round_trip *= 2;
    Connection& connection = connections_[{from, to, lane_of(bytes)}];
    const size_t packets = count(connection, bytes);
    Duration time = round_trip / 2;
    for (size_t left = is_degraded ? packets : 0; left > 0; time += round_trip * 9 / 8) {
      left = std::binomial_distribution<size_t>(left, kLossWhenDegraded)(random_);
      if (left == 0) break;
    }
    connection.arrives_at = std::max(connection.arrives_at, now() + time);
    return connection.arrives_at - now();
  }

  bool is_withheld(ValidatorId from, ByteView bytes) const {
    if (std::ranges::count(options_.faithless, from) == 0 || !is_a<BodyCopy>(bytes)) return false;
    return std::get<BodyCopy>(decode_message(bytes).value()).body->origin() != from;
  }

  // It takes one acknowledgement for every two packets, and one for a write that comes alone.
  size_t count(Connection& connection, ByteView bytes) {
    const Duration gap = now() - std::exchange(connection.written_at, now());
    const size_t size = bytes.size() + kFrameBytes + (gap > 0us ? kRecordBytes : 0);
    const size_t packets = (size + (gap > 0us ? kSegmentBytes - 1 : 0)) / kSegmentBytes;
    connection.unacknowledged += packets + (gap > 40ms ? 1 : 0);
    const size_t acknowledgements = connection.unacknowledged / 2;
    connection.unacknowledged %= 2;
    Count& count = counts_[kind_of(bytes)];
    count.messages += 1;
    count.bytes += bytes.size();
    count.headers += size - bytes.size() + kHeaderBytes * (packets + acknowledgements);
    return packets;
  }

  double total(const std::string& metric) {
    double sum = 0;
    for (const ValidatorId id : story_.cluster.all()) sum += story_.metric(id, metric);
    return sum;
  }

  double percent_of_one_region(ledger::Position apart) const {
    const auto alike = std::ranges::count_if(rows_, [&](const auto& row) {
      const auto other = rows_.find(row.first + apart);
      return other != rows_.end() && other->second == row.second;
    });
    return 100.0 * alike / (rows_.size() - apart);
  }

  void report(const std::map<std::string, Count>& counts) {
    fmt::print("{:<28}{:>10}{:>10}{:>10}\n", "For each transaction", "messages", "bytes",
               "headers");
    Count all;
    const auto print = [&](const std::string& name, const Count& count) {
      fmt::print("{:<28}{:>10.2f}{:>10.0f}{:>10.0f}\n", name, count.messages / offered_,
                 count.bytes / offered_, count.headers / offered_);
    };
    for (const auto& [kind, count] : counts) {
      if (count.bytes + count.headers >= 5 * offered_) print(kind, count);
      all = {all.messages + count.messages, all.bytes + count.bytes, all.headers + count.headers};
    }
    print("All", all);
    size_t committed = 0;
    for (RegionId region = 0; region < world_.size(); ++region) {
      std::vector<double>& waits = waits_[region];
      std::ranges::sort(waits);
      committed += waits.size();
      if (waits.empty()) continue;
      fmt::print("{}: floor {} ms; from call to receipt {:.0f} / {:.0f} / {:.0f} / {:.0f} ms\n",
                 world_.name_of(region), world_.round_trip_to_majority(region, homes_) / 1ms,
                 percentile(waits, 0.5), percentile(waits, 0.9), percentile(waits, 0.99),
                 waits.back());
    }
    fmt::print("rows of one region: {:.1f}% of neighbours, and {:.1f}% of those 50 apart\n",
               percent_of_one_region(1), percent_of_one_region(50));
    const auto mean_ms = [&](const std::string& stage) {
      const std::string label = "{stage=\"" + stage + "\"}";
      return 1000 * total("stage_seconds_sum" + label) / total("stage_seconds_count" + label);
    };
    fmt::print(
        "{} of {} committed, each of {} bytes, under a leader in {}. {:.2f} records a batch, {} "
        "bodies fetched; mean ms: check {:.1f}, body_wait {:.1f}\n",
        committed, offered_, encoded_size(story_.transaction()),
        world_.name_of(homes_[story_.cluster.newest_leader().value_or(0)]),
        offered_ / total("batches_total"), total("bodies_fetched_total"), mean_ms("check"),
        mean_ms("body_wait"));
  }

  Options options_;
  regions::World world_;
  std::vector<RegionId> homes_;
  Story story_;
  std::optional<RegionId> lost_;
  bool is_cut_ = false;
  std::optional<RegionId> degraded_;
  std::mt19937 random_{options_.seed};
  std::map<std::tuple<ValidatorId, ValidatorId, net::Lane>, Connection> connections_;
  std::map<std::string, Count> counts_;
  std::vector<std::vector<double>> waits_;
  std::map<ledger::Position, RegionId> rows_;
  Instant counted_from_;
  double offered_ = 0;
};

}  // namespace
}  // namespace pledger::validator::testing

int main(int count, char** arguments) {
  pledger::validator::testing::Options options;
  CLI::App app("Bytes between regions, and waits from intake to receipt, in virtual time");
  app.option_defaults()->always_capture_default();
  app.add_option("--regions", options.regions)->check(CLI::ExistingFile);
  app.add_option("--validators", options.validators);
  app.add_option("--rate", options.rate, "Transactions a second");
  app.add_option("--seconds-of-peak", options.seconds_of_peak, "In each region");
  app.add_option("--share-of-peak", options.share_of_peak, "Of the transactions");
  app.add_option("--warm-up-seconds", options.warm_up_seconds);
  app.add_option("--first-leader", options.leader, "Its region");
  app.add_flag("--old-links", options.old_links, "Only release 0.6's kinds of message are sent");
  app.add_option("--lost", options.lost, "This region is cut off for the peaks, and then returns");
  app.add_option("--degraded", options.degraded,
                 "This region's round trips of over 100 ms double, and lose 0.5%");
  app.add_option("--faithless", options.faithless, "These validators pass on no body");
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, count, arguments);
  pledger::validator::testing::Model(options).run();
}
