#include "relay/relay.h"

#include <absl/hash/hash.h>

#include "fanout/seal_replies.h"

namespace pledger::relay {
namespace {

constexpr unsigned kTooMany = 429;
// So that a member that asks again at once still costs little.
constexpr Duration kPauseBeforeRefusal = std::chrono::milliseconds(250);
// At the peak this is over a minute, which covers a wallet's restart.
constexpr fanout::RecentSeals::Options kInMemory{
    .most_seals = 1024, .most_bytes = 256 << 20, .makes_summaries = true};

// A seal then reaches the last wallet in two thirds of the time until the next, and a third of the
// rate is left for wallets that are catching up.
fanout::ReplyPacer::Options spacing_of(const Policy& policy) {
  fanout::ReplyPacer::Options spacing{
      .least_bytes_per_s = 200e6, .headroom = 1.5, .busy_status = kTooMany};
  if (policy.feed_mbit > 0) spacing.link_bytes_per_s = policy.feed_mbit * 1e6 / 8;
  return spacing;
}

bool is_for_feed(std::string_view path) {
  return protocol::parse_feed_path(path) || protocol::parse_updates_path(path) ||
         path == protocol::kNewestSealPath;
}

net::HttpReply not_found(std::string_view message) {
  return net::error_reply(404, "not_found", message);
}

// An empty piece of a body, which keeps `held` alive until the connection has sent all before it.
net::SharedBytes keeping(const std::shared_ptr<void>& held) {
  static const Bytes kNothing;
  return {held, &kNothing};
}

}  // namespace

Relay::Relay(Policy policy, const Ports& ports, ledger::SharedSet validators)
    : policy_(std::move(policy)),
      ports_(ports),
      limits_(ports.call_loop, policy_.limits),
      roster_(validators),
      signers_(std::move(validators)),
      calls_(ports.call_loop, ports.calls, roster_),
      pacer_(ports.feed_loop, spacing_of(policy_)),
      pace_(pacer_, spacing_of(policy_).link_bytes_per_s),
      recent_(ports.feed_loop, kInMemory, pacer_, std::bind_front(&OldSeals::get, &old_seals_)),
      old_seals_({ports.feed_loop, ports.feed, roster_}, pacer_, recent_),
      mirror_({ports.feed_loop, ports.feed, roster_}, recent_, ports.governors),
      set_follower_(ports.feed_loop, ports.anyone, policy_.configured_validators, roster_,
                    mirror_.governors(), std::bind_front(&Relay::on_new_validators, this)) {}

std::optional<net::HttpReply> Relay::screen(const net::HttpRequest& request) const {
  if (!policy_.barred.empty() && policy_.barred.contains(net::visible_name(request.client_name)))
    return net::error_reply(403, "barred", "ask the office for a new certificate");
  const std::string_view path = request.path();
  if (request.method == "POST" && protocol::parse_call_path(path)) {
    if (policy_.is_feed_only) return not_found("this relay serves only the feed");
    return std::nullopt;
  }
  if (request.method == "GET" && (is_for_feed(path) || health(path))) return std::nullopt;
  return not_found("a relay passes on only calls and seals");
}

void Relay::handle(net::HttpRequest request, fanout::Reader reader) {
  if (const auto validator = protocol::parse_call_path(request.path()))
    return pass_on(*validator, std::move(request), std::move(reader.respond));
  if (auto reply = health(request.path())) return reader.respond(std::move(*reply));
  read_feed(request, std::move(reader));
}

std::optional<net::HttpReply> Relay::health(std::string_view path) const {
  if (path != "/livez" && path != "/readyz") return std::nullopt;
  if (path == "/livez") return net::HttpReply{};
  for (const auto& [use, expiry] : policy_.certificates) {
    if (expiry.has_passed())
      return net::error_reply(503, "unavailable", "the " + use + "'s certificate has expired");
  }
  if (!mirror_.has_started() || !roster_.reaches_quorum(ports_.call_loop.now()))
    return net::error_reply(503, "unavailable", "this relay reaches no quorum of validators");
  net::HttpReply ready;
  roster_.add_detours(ready);
  return ready;
}

void Relay::pass_on(uint32_t validator, net::HttpRequest request,
                    Callback<net::HttpReply> respond) {
  if (!limits_.admits_call(request.client_name, validator, request.body.size()))
    return refuse_as_limited(std::move(respond));
  metrics_.calls.Increment();
  auto on_reply = [this, validator, member = std::move(request.client_name),
                   respond = std::move(respond)](net::HttpReply reply) mutable {
    if (net::find_header(reply.headers, protocol::kFaultHeader))
      limits_.on_invalid_call(member, validator);
    respond(std::move(reply));
  };
  ports_.call_loop.post([this, validator, envelope = std::move(request.body),
                         on_reply = std::move(on_reply)]() mutable {
    calls_.pass_on(validator, std::move(envelope), std::move(on_reply));
  });
}

void Relay::read_feed(const net::HttpRequest& request, fanout::Reader reader) {
  std::shared_ptr<void> open_read = limits_.admit_read(request.client_name);
  if (!open_read) return refuse_as_limited(std::move(reader.respond));
  reader.name = absl::HashOf(request.client_name, request.client_host);
  reader.respond = [this, member = request.client_name, open_read = std::move(open_read),
                    respond = std::move(reader.respond)](net::HttpReply reply) mutable {
    const size_t bytes = net::body_size(reply);
    limits_.on_read(member, bytes);
    metrics_.feed_bytes.Increment(static_cast<double>(bytes));
    if (reply.status == kTooMany) metrics_.feed_busy.Increment();
    reply.body.push_back(keeping(open_read));
    respond(std::move(reply));
  };
  ports_.feed_loop.post([this, range = protocol::parse_feed_path(request.path()),
                         first_update = protocol::parse_updates_path(request.path()),
                         reader = std::move(reader)]() mutable {
    if (range) return recent_.get(*range, told_the_pace(std::move(reader)));
    reader.respond(first_update
                       ? fanout::updates_reply(*roster_.validators(), *first_update)
                       : net::make_reply(200, "text/plain", std::to_string(recent_.last())));
  });
}

// Replies with seals are given on the feed's loop.
fanout::Reader Relay::told_the_pace(fanout::Reader reader) {
  reader.respond = [this, respond = std::move(reader.respond)](net::HttpReply reply) mutable {
    if (const Duration pace = pace_.get(ports_.feed_loop.now()); pace > Duration{})
      reply.headers.emplace_back(protocol::kPaceHeader, protocol::write_pace(pace));
    respond(std::move(reply));
  };
  return reader;
}

void Relay::refuse_as_limited(Callback<net::HttpReply> respond) {
  metrics_.limited.Increment();
  ports_.feed_loop.post([this, respond = std::move(respond)]() mutable {
    ports_.feed_loop.after(kPauseBeforeRefusal, [respond = std::move(respond)]() mutable {
      respond(
          net::error_reply(kTooMany, "too_many_calls", "this member is past a limit; slow down"));
    });
  });
}

void Relay::handle_operator(const net::HttpRequest& request, Callback<net::HttpReply> respond) {
  if (auto reply = health(request.path())) return respond(std::move(*reply));
  if (request.path() != "/metrics") return respond(not_found("try /livez, /readyz or /metrics"));
  ports_.feed_loop.post([this, respond = std::move(respond)]() mutable {
    const Roster::Counts counts = roster_.counts();
    metrics_.seal.Set(static_cast<double>(recent_.last()));
    metrics_.pace_seconds.Set(pace_.get(ports_.feed_loop.now()) / std::chrono::duration<double>(1));
    metrics_.validators.Set(static_cast<double>(roster_.validators()->voters().size()));
    metrics_.reachable_validators.Set(static_cast<double>(counts.reachable));
    metrics_.ready_validators.Set(static_cast<double>(counts.ready));
    respond(net::make_reply(200, "text/plain; version=0.0.4",
                            metrics_.text() + net::process_metrics("relay", policy_.certificates)));
  });
}

// Wallets give no weight to the signature of a validator that has left. And if this relay hears of
// the change late, its seals may be from founders on disks from before it.
void Relay::on_new_validators(const ledger::SharedSet& validators) {
  const ledger::SharedSet before = std::exchange(signers_, validators);
  old_seals_.forget_kept();
  if (validators->epoch() > before->epoch()) old_seals_.give_up_all();
  if (mirror_.has_started()) mirror_.start_again();
  ports_.on_new_validators(validators);
}

}  // namespace pledger::relay
