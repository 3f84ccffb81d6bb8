#include "bench/meeting.h"

#include <condition_variable>
#include <set>

#include "base/codec.h"
#include "net/http_client.h"
#include "net/http_server.h"

namespace pledger::bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::system_clock;

constexpr uint8_t kVersion = 1;
constexpr auto kAskingGap = 100ms;
// An ask takes three round trips, and a driver may have just missed its chance.
constexpr auto kNotice = 3s;
constexpr auto kTimeToSend = 200ms;

Result<net::Tls> tls_for(const Meeting& meeting) {
  return net::issue(meeting.authority, {.name = "driver", .hosts = {meeting.place.host}})
      .and_then([&](const net::Identity& identity) {
        return net::Tls::make({identity, {meeting.authority.certificate_pem}});
      });
}

Result<Clock::time_point> host(const Meeting& meeting, const net::Tls& tls) {
  std::mutex mutex;
  std::condition_variable arrival;
  std::set<Bytes> guests;
  std::set<Bytes> told;
  std::optional<Clock::time_point> start;
  const auto greet = [&](net::HttpRequest request, const net::Responder& responder) {
    const std::scoped_lock lock(mutex);
    (start ? told : guests).insert(std::move(request.body));
    arrival.notify_one();
    if (!start) return responder.send({.status = 204});
    const auto since_epoch = std::chrono::duration_cast<Duration>(start->time_since_epoch());
    responder.send(
        {.body = {net::share(encode_versioned(kVersion, int64_t{since_epoch.count()}))}});
  };
  const auto server =
      net::HttpServer::open({.listen = {"0.0.0.0", meeting.place.port}, .tls = tls}, greet);
  PLEDGER_TRY(server);
  const auto await_all = [&](const std::set<Bytes>& drivers) -> Result<> {
    std::unique_lock lock(mutex);
    const auto has_all = [&] { return drivers.size() + 1 >= meeting.drivers; };
    const auto deadline = Clock::now() + meeting.patience;
    while (!arrival.wait_for(lock, kAskingGap, has_all)) {
      if (meeting.check_others) PLEDGER_TRY(meeting.check_others());
      if (Clock::now() > deadline) return fail("not_ready", "some drivers did not get ready");
    }
    if (!start) start = std::chrono::floor<Duration>(Clock::now() + kNotice);
    return {};
  };
  PLEDGER_TRY(await_all(guests));
  PLEDGER_TRY(await_all(told));
  std::this_thread::sleep_for(kTimeToSend);
  return *start;
}

Result<Clock::time_point> visit(const Meeting& meeting, const net::Tls& tls, uint32_t driver) {
  const net::HttpRequest request{
      .method = "POST", .target = "/ready", .body = encode_versioned(kVersion, driver)};
  for (const auto deadline = Clock::now() + meeting.patience; Clock::now() < deadline;) {
    const auto response = net::fetch(meeting.place, tls, request);
    if (response && response->status == 200) {
      const auto since_epoch = decode_versioned<int64_t>(kVersion, response->body);
      PLEDGER_TRY(since_epoch);
      return Clock::time_point(Duration(*since_epoch));
    }
    if (meeting.check_others) PLEDGER_TRY(meeting.check_others());
    std::this_thread::sleep_for(kAskingGap);
  }
  return fail("not_ready", "driver 0 gave no time to start");
}

}  // namespace

Result<Clock::time_point> meet(const Meeting& meeting, uint32_t driver) {
  const auto tls = tls_for(meeting);
  PLEDGER_TRY(tls);
  return driver == 0 ? host(meeting, *tls) : visit(meeting, *tls, driver);
}

}  // namespace pledger::bench
