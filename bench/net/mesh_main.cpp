// The CPU that one frame costs its sender and its receiver, over loopback.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <semaphore>

#include "../meters.h"
#include "mesh_pair.h"
#include "net/ports.h"

namespace pledger {
namespace {

struct Options {
  size_t frame_bytes = 3000;
  size_t burst = 1;
  size_t rounds = 20'000;
};

double cpu_seconds_of(net::EventLoop& loop) {
  double seconds = 0;
  loop.call([&] { seconds = seconds_of(CLOCK_THREAD_CPUTIME_ID); });
  return seconds;
}

// Each burst waits for the last to arrive, so every one pays for waking both threads.
void run(const Options& options) {
  const auto ports = net::ReservedPorts::reserve(2).value();
  const net::Address first{"127.0.0.1", ports.first()};
  const auto pair = make_mesh_pair({first, first.plus(1)});
  const net::SharedBytes frame = net::share(Bytes(options.frame_bytes));
  const size_t frames = options.rounds * options.burst;
  std::binary_semaphore finished(0);
  net::EventLoop sending("sender");
  net::EventLoop receiving("receiver");
  std::unique_ptr<net::Mesh> sender;
  const auto send_burst = [&] {
    for (size_t count = 0; count < options.burst; ++count) sender->send(1, frame);
  };
  const auto on_frame = [&, arrived = size_t{0}](net::PeerId, ByteView) mutable {
    if (++arrived == frames) return finished.release();
    if (arrived % options.burst == 0) sending.post(send_burst);
  };
  const auto receiver = net::Mesh::open(receiving, pair[1], {.on_frame = on_frame}).value();
  sending.call([&] {
    sender = net::Mesh::open(sending, pair[0], {.on_connected = [&](net::PeerId) { send_burst(); }})
                 .value();
  });
  finished.acquire();
  const double to_us_each = 1e6 / static_cast<double>(frames);
  fmt::print("{} bytes in bursts of {}: {:.2f} us to send, {:.2f} us to receive\n",
             options.frame_bytes, options.burst, cpu_seconds_of(sending) * to_us_each,
             cpu_seconds_of(receiving) * to_us_each);
}

}  // namespace
}  // namespace pledger

int main(int argc, char** argv) {
  pledger::Options options;
  CLI::App app("The cost of the mesh");
  app.option_defaults()->always_capture_default();
  app.add_option("--frame-bytes", options.frame_bytes)->check(CLI::Range(1, 16 << 20));
  app.add_option("--burst", options.burst)->check(CLI::PositiveNumber);
  app.add_option("--rounds", options.rounds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  pledger::run(options);
}
