// How late votes and bodies arrive over one long link of the mesh, which may lose packets.
#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>

#include <CLI/CLI.hpp>
#include <random>
#include <semaphore>

#include "base/check.h"
#include "base/codec.h"
#include "mesh_pair.h"
#include "regions/networks.h"

namespace pledger {
namespace {

using namespace std::chrono_literals;

struct Options {
  unsigned round_trip_ms = 170;
  double loss_percent = 0;
  std::string congestion_control = "cubic";
  bool one_lane = false;
  unsigned bulk_connections = 8;
  bool sudden = false;
  bool near_at_first = false;
  double votes_per_s = 170;
  double bodies_per_s = 130;
  unsigned seconds = 40;
};

constexpr size_t kVoteBytes = 300;
constexpr size_t kBodyBytes = 3500;
constexpr Duration kWarmUp = 5s;

// The sockets that the loop makes afterwards are in that region.
void move_to(regions::RegionId region, const regions::Networks& networks, net::EventLoop& loop) {
  const std::string flag = networks.prefix_of(region).back();
  const Descriptor space(::open(flag.substr(flag.find('=') + 1).c_str(), O_RDONLY | O_CLOEXEC));
  loop.call([&] { PLEDGER_CHECK(::setns(space.get(), CLONE_NEWNET) == 0); });
}

// Sends frames at random times, each with the time at which it was sent.
struct Stream {
  const char* name;
  net::Lane lane;
  size_t frame_bytes;
  double per_s;
  size_t sent = 0;
  std::vector<Duration> lateness;
  std::mt19937_64 random{std::random_device()()};

  void run(net::EventLoop& loop, net::Mesh& mesh, Instant from, Instant until) {
    if (per_s == 0 || loop.now() >= until) return;
    const bool counts = loop.now() >= from;
    sent += counts;
    Bytes frame = encode(counts ? loop.now().time_since_epoch().count() : 0);
    frame.resize(frame_bytes);
    mesh.send(1, net::share(std::move(frame)), lane);
    const std::chrono::duration<double> gap(std::exponential_distribution<>{per_s}(random));
    loop.after(std::chrono::ceil<Duration>(gap),
               [=, this, &loop, &mesh] { run(loop, mesh, from, until); });
  }

  void report() {
    if (lateness.empty()) return fmt::print("{}: none of {} arrived\n", name, sent);
    std::ranges::sort(lateness);
    const auto at = [&](size_t percent) { return lateness[(lateness.size() - 1) * percent / 100]; };
    fmt::print("{}: {} of {} arrived, late by {} / {} / {} / {} ms (median / 90% / 99% / last)\n",
               name, lateness.size(), sent, at(50) / 1ms, at(90) / 1ms, at(99) / 1ms,
               at(100) / 1ms);
  }
};

void run(const Options& options) {
  PLEDGER_CHECK(regions::leave_the_machines_network().has_value());
  const auto networks = regions::Networks::open(2, options.congestion_control).value();
  const Duration one_way = options.round_trip_ms * 500us;
  const auto far = [&](regions::RegionId, regions::RegionId) {
    return regions::Conditions{one_way, options.loss_percent / 100};
  };
  if (!options.near_at_first) networks->set(far);
  auto pair = make_mesh_pair({{{networks->host_of(0), regions::kFirstValidatorPort},
                               {networks->host_of(1), regions::kFirstValidatorPort}}});
  if (!options.one_lane) pair[0].lanes_since_version = pair[1].lanes_since_version = 1;
  pair[0].bulk_connections = pair[1].bulk_connections = options.bulk_connections;
  Stream votes{"votes", net::Lane::urgent, kVoteBytes, options.votes_per_s};
  Stream bodies{"bodies", net::Lane::bulk, kBodyBytes, options.bodies_per_s};
  net::EventLoop sending("sender");
  net::EventLoop receiving("receiver");
  move_to(0, *networks, sending);
  move_to(1, *networks, receiving);

  std::counting_semaphore<> connected(0);
  const auto sender =
      net::Mesh::open(sending, pair[0], {.on_connected = [&](net::PeerId) { connected.release(); }})
          .value();
  const auto on_frame = [&](net::PeerId, ByteView frame) {
    Duration::rep sent_at = 0;
    if (!Decoder(frame).read(sent_at) || sent_at == 0) return;
    (frame.size() == kVoteBytes ? votes : bodies)
        .lateness.push_back(receiving.now().time_since_epoch() - Duration(sent_at) - one_way);
  };
  const auto receiver = net::Mesh::open(receiving, pair[1], {.on_frame = on_frame}).value();
  connected.acquire();
  networks->set(far);
  size_t connections = 0;
  for (int tries = 0; !options.one_lane && connections < options.bulk_connections && tries < 600;
       ++tries) {
    std::this_thread::sleep_for(100ms);
    sending.call([&] { connections = sender->connections_of(1, net::Lane::bulk); });
  }
  fmt::print("{} connections for bodies\n", connections);
  if (options.seconds == 0) return;
  const Duration length = kWarmUp + options.seconds * 1s;
  sending.call([&] {
    const Instant start = sending.now();
    votes.run(sending, *sender, start + kWarmUp, start + length);
    sending.after(options.sudden ? kWarmUp : 0s,
                  [&, start] { bodies.run(sending, *sender, start + kWarmUp, start + length); });
  });
  std::this_thread::sleep_for(length + 2s);
  sending.stop();
  receiving.stop();
  votes.report();
  bodies.report();
}

}  // namespace
}  // namespace pledger

int main(int argc, char** argv) {
  pledger::Options options;
  CLI::App app("The lateness of frames on a long link");
  app.option_defaults()->always_capture_default();
  app.add_option("--round-trip-ms", options.round_trip_ms);
  app.add_option("--loss-percent", options.loss_percent)->check(CLI::Range(0.0, 50.0));
  app.add_option("--congestion-control", options.congestion_control, "The machines' default");
  app.add_flag("--one-lane", options.one_lane);
  app.add_option("--bulk-connections", options.bulk_connections)->check(CLI::Range(1, 32));
  app.add_flag("--sudden", options.sudden, "The bodies begin with no warm-up");
  app.add_flag("--near-at-first", options.near_at_first, "The link becomes long once they connect");
  app.add_option("--votes-per-s", options.votes_per_s)->check(CLI::NonNegativeNumber);
  app.add_option("--bodies-per-s", options.bodies_per_s)->check(CLI::NonNegativeNumber);
  app.add_option("--seconds", options.seconds);
  CLI11_PARSE(app, argc, argv);
  pledger::run(options);
}
