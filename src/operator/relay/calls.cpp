#include "relay/calls.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "fanout/known_updates.h"
#include "protocol/envelope.h"
#include "protocol/pace.h"
#include "protocol/routes.h"
#include "protocol/site_headers.h"

namespace pledger::relay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCallTimeout = 10s;
// Half of all calls are Fetches, and no clerk waits for one. So each waits for another call to its
// validator, and they share a write.
constexpr Duration kLongestHold = 20ms;
constexpr Duration kProbeGap = 250ms;
constexpr Duration kProbeSlack = 200ms;  // Beyond the usual round trip.
constexpr Duration kLongSilence = 2s;

net::HttpReply unreachable() {
  return net::error_reply(503, "unreachable", "this relay does not reach that validator");
}

net::HttpReply reply_of(net::HttpResponse response) {
  // A wallet takes these for the relay's own word on its member.
  if (response.status == 403 || response.status == 429) return unreachable();
  net::HttpReply reply{response.status, {}, {net::share(std::move(response.body))}};
  if (reply.status != 200) reply.headers.emplace_back("Content-Type", "application/json");
  for (const char* name :
       {protocol::kFaultHeader, protocol::kPaceHeader, protocol::kLinksFullHeader}) {
    if (const auto value = net::find_header(response.headers, name))
      reply.headers.emplace_back(name, *value);
  }
  return reply;
}

std::optional<ledger::SealNumber> seal_named_in(const net::HttpResponse& response) {
  const std::string text(as_text(response.body));
  ledger::SealNumber seal = 0;
  return absl::SimpleAtoi(text, &seal) ? std::optional(seal) : std::nullopt;
}

Duration time_abroad_in(const net::HttpResponse& response) {
  const std::string text(
      net::find_header(response.headers, protocol::kTimeAbroadHeader).value_or(""));
  uint32_t milliseconds = 0;
  return absl::SimpleAtoi(text, &milliseconds) ? 1ms * milliseconds : Duration{};
}

}  // namespace

Calls::Calls(Loop& loop, Upstream& upstream, Roster& roster)
    : loop_(loop), upstream_(upstream), roster_(roster), sending_(loop, [this] {
        for (auto& [id, watch] : watches_) send_held(id, watch);
      }) {
  loop_.post(lifetime_.guard([this] { keep_probing(); }));
}

void Calls::pass_on(uint32_t validator, Bytes envelope, Callback<net::HttpReply> respond) {
  const ledger::SharedSet validators = roster_.validators();
  if (!validators->is_member(validator)) {
    return respond(net::error_reply(404, "not_found", "this relay knows no such validator"));
  }
  const auto id = static_cast<ValidatorId>(validator);
  if (roster_.standing_of(id).is_lost) return respond(unreachable());
  const bool may_wait = envelope.size() == protocol::size_of_fetch_envelope();
  Watch& watch = watches_[id];
  watch.held.push_back({std::move(envelope), std::move(respond)});
  may_wait ? sending_.ring_by(loop_.now() + kLongestHold) : send_held(id, watch);
}

void Calls::send_held(ValidatorId id, Watch& watch) {
  const ledger::SharedSet validators = roster_.validators();
  net::Headers headers;
  if (roster_.is_in_another_site(id)) headers.emplace_back(protocol::kFromAfarHeader, "1");
  for (Held& call : watch.held) {
    if (!validators->is_member(id)) {
      call.respond(unreachable());
      continue;
    }
    auto on_response = [this, &watch, respond = std::move(call.respond)](
                           Result<net::HttpResponse> response) mutable {
      if (response) watch.heard_at = loop_.now();
      net::HttpReply reply = response ? reply_of(std::move(*response)) : unreachable();
      roster_.add_detours(reply);
      respond(std::move(reply));
    };
    upstream_.request(
        validators, id,
        fanout::with_known_updates(
            {"POST", protocol::call_path(id), headers, std::move(call.envelope)}, *validators),
        kCallTimeout, lifetime_.guard(std::move(on_response)), nullptr);
  }
  watch.held.clear();
}

void Calls::keep_probing() {
  const ledger::SharedSet validators = roster_.validators();
  const net::HttpRequest probe =
      fanout::with_known_updates({.target = protocol::kNewestSealPath}, *validators);
  const Instant now = loop_.now();
  for (const ValidatorId id : validators->members()) {
    if (watches_[id].probed_at) continue;
    watches_[id].probed_at = now;
    upstream_.request(validators, id, probe, kLongSilence,
                      lifetime_.guard(std::bind_front(&Calls::on_probed, this, id)), nullptr);
  }
  loop_.after(kProbeGap, lifetime_.guard([this] { keep_probing(); }));
}

void Calls::on_probed(ValidatorId id, const Result<net::HttpResponse>& response) {
  const Instant now = loop_.now();
  Watch& watch = watches_[id];
  const Instant probed_at = *std::exchange(watch.probed_at, std::nullopt);
  if (!response) {
    const bool is_only_slow = response.error().code == "timeout" && watch.heard_at > probed_at;
    if (is_only_slow) return;
    lose(id, response.error().message);
    // A connection that outlived an outage would stall until its next retransmission, which can
    // come as long after the outage as that lasted. So each failed probe starts a new one.
    return upstream_.hang_up(id);
  }
  watch.heard_at = now;
  const Roster::Standing before = roster_.standing_of(id);
  if (before.is_lost) spdlog::info("validator {} is back", id);
  // A quick probe proves that a validator is near. A slow one may have met a busy moment.
  const Duration took = now - probed_at;
  roster_.set_standing(id,
                       {.is_ready = response->status == 200,
                        .round_trip = std::min(took, 2 * before.round_trip.value_or(took) + 1ms),
                        .newest_seal = seal_named_in(*response)},
                       now);
  roster_.on_measured(id, took, time_abroad_in(*response), now);
  if (probed_at > newest_answered_probe_at_) lose_those_overtaken(probed_at);
}

// The answer to a later probe shows that the delay is not this relay's own.
void Calls::lose_those_overtaken(Instant answered_probe_at) {
  newest_answered_probe_at_ = answered_probe_at;
  for (const auto& [id, watch] : watches_) {
    if (!watch.probed_at || watch.heard_at > *watch.probed_at) continue;
    const Roster::Standing standing = roster_.standing_of(id);
    if (!standing.is_lost && standing.round_trip &&
        answered_probe_at > *watch.probed_at + *standing.round_trip + kProbeSlack) {
      lose(id, "it is silent while others answer");
      // On a long link that may be a queue or a lost packet, which a handshake would only add to.
      if (*standing.round_trip < protocol::kAsNear) upstream_.hang_up(id);
    }
  }
}

void Calls::lose(ValidatorId id, std::string_view reason) {
  const Roster::Standing before = roster_.standing_of(id);
  if (!before.is_lost) spdlog::warn("validator {} is lost: {}", id, reason);
  roster_.set_standing(id, {.is_lost = true, .round_trip = before.round_trip}, loop_.now());
}

}  // namespace pledger::relay
