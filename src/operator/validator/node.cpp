#include "validator/node.h"

#include <spdlog/spdlog.h>

#include "chain/feed.h"
#include "fanout/known_updates.h"
#include "fanout/seal_replies.h"
#include "ledger/system_fields.h"
#include "net/process_metrics.h"
#include "store/coded/catalogue.h"
#include "validator/batches/regions.h"
#include "validator/intake/calls.h"
#include "validator/membership/set_gossip.h"
#include "validator/message_limits.h"
#include "validator/recovery/epoch_watch.h"
#include "validator/recovery/testimony.h"

namespace pledger::validator {
namespace {

net::HttpReply text_reply(std::string_view text) {
  return net::make_reply(200, "text/plain; version=0.0.4", text);
}

net::HttpReply no_such_route() {
  return net::error_reply(404, "not_found", "this validator has no such method and path");
}

}  // namespace

struct Node::Parts {
  Parts(Setup setup, const Ports& ports)
      : context(std::move(setup), ports),
        feed(context,
             [this](const SealRange& range, Callback<std::vector<ledger::SealFiles>> done) {
               Replica* replica = supervisor.replica();
               replica != nullptr ? replica->old_seals().reader()(range, std::move(done))
                                  : done({});
             }),
        supervisor(context, feed) {}

  Status status() const {
    Status status = supervisor.status();
    status.needs_recovery = epoch_watch.needs_recovery();
    status.validators = context.validators();
    status.region = measure_regions(context).front();
    std::erase_if(status.region, [&](ValidatorId id) {
      return !std::ranges::count(status.validators->voters(), id);
    });
    return status;
  }

  net::HttpReply status_reply() const {
    return net::make_reply(200, "application/json",
                           to_json(status(), context.setup, context.rules.ledger()));
  }

  net::HttpReply readiness() const {
    if (status().ready) return text_reply("ready\n");
    return net::error_reply(503, "unavailable", "not ready; /v1/status says why");
  }

  template <class MakeReply>
  void reply_from_loop(HttpRespond respond, MakeReply make_reply) const {
    context.threads.loop.post(
        [respond = std::move(respond), make_reply = std::move(make_reply)]() mutable {
          respond(make_reply());
        });
  }

  void serve_metrics(HttpRespond respond) {
    context.threads.loop.post([this, respond = std::move(respond)]() mutable {
      context.metrics.show(status(), context.setup);
      context.threads.feed_loop.post([this, respond = std::move(respond)]() mutable {
        const net::Expiries own{{"server", context.setup.certificate_expiry}};
        respond(text_reply(context.metrics.text() + net::process_metrics("validator", own)));
      });
    });
  }

  // Any member may ask, and the list grows long, so the thread that votes does not encode it.
  void serve_updates(uint64_t first, HttpRespond respond) {
    context.threads.loop.post([this, first, respond = std::move(respond)]() mutable {
      context.threads.feed_loop.post(
          [set = context.validators(), first, respond = std::move(respond)]() mutable {
            respond(fanout::updates_reply(*set, first));
          });
    });
  }

  // For archives, which check it against the hash that the ledger records.
  void serve_segment(store::SegmentIndex index, HttpRespond respond) {
    context.threads.readers.run([this, index, respond = std::move(respond)]() mutable {
      respond(chain::segment_reply(store::load_segment(context.disk, index)));
    });
  }

  void get(const net::HttpRequest& request, HttpRespond respond) {
    const std::string_view path = request.path();
    if (fanout::updates_known_to_sender(request) > feed.updates()) {
      respond(fanout::lacks_update_reply());
    } else if (const auto range = protocol::parse_feed_path(path)) {
      feed.get(*range, std::move(respond));
    } else if (const auto first = protocol::parse_updates_path(path)) {
      serve_updates(*first, std::move(respond));
    } else if (const auto segment = chain::parse_segment_path(path)) {
      serve_segment(segment->first, std::move(respond));
    } else if (path == protocol::kNewestSealPath) {
      feed.get_newest(std::move(respond));
    } else if (path == "/livez") {
      reply_from_loop(std::move(respond), [] { return text_reply("live\n"); });
    } else if (path == "/readyz") {
      reply_from_loop(std::move(respond), [this] { return readiness(); });
    } else if (path == "/v1/status") {
      reply_from_loop(std::move(respond), [this] { return status_reply(); });
    } else if (path == "/metrics") {
      serve_metrics(std::move(respond));
    } else {
      respond(no_such_route());
    }
  }

  void pass_to_epoch_watch(auto answer, const net::HttpRequest& request, HttpRespond respond) {
    context.threads.loop.post(
        [this, answer, body = request.body, respond = std::move(respond)]() mutable {
          (epoch_watch.*answer)(body, std::move(respond));
        });
  }

  void post(const net::HttpRequest& request, HttpRespond respond) {
    const std::string_view path = request.path();
    if (protocol::parse_call_path(path) == context.self()) {
      calls.serve(request, std::move(respond));
    } else if (path == kTestimonyPath) {
      pass_to_epoch_watch(&EpochWatch::testify, request, std::move(respond));
    } else if (path == kShardCheckPath) {
      pass_to_epoch_watch(&EpochWatch::check_shards, request, std::move(respond));
    } else if (path == kWitnessFeedPath) {
      pass_to_epoch_watch(&EpochWatch::serve_feed, request, std::move(respond));
    } else {
      respond(no_such_route());
    }
  }

  Context context;
  FeedServer feed;
  SetGossip gossip{context};
  EpochWatch epoch_watch{context, supervisor};
  Calls calls{context, supervisor, feed};
  Supervisor supervisor;  // Last, since it starts at once.
  bool has_met_later_release = false;
};

Node::Node(Setup setup, const Ports& ports)
    : parts_(std::make_unique<Parts>(std::move(setup), ports)) {}

Node::~Node() = default;

void Node::handle(const net::HttpRequest& request, Callback<net::HttpReply> respond) {
  if (request.method == "GET") return parts_->get(request, std::move(respond));
  if (request.method == "POST") return parts_->post(request, std::move(respond));
  respond(no_such_route());
}

void Node::receive(ValidatorId from, ByteView message) {
  Context& context = parts_->context;
  if (from == context.self()) return;
  const EpochLink::Opened opened = context.transport.open(message);
  auto decoded = decode_from_peer(opened.message);
  if (!decoded) return context.refuse(from, decoded.error());
  if (const auto* news = std::get_if<SetNews>(&*decoded))
    return parts_->gossip.receive(from, *news);
  const ledger::ValidatorSet& validators = *context.validators();
  if (opened.is_of_this_epoch && context.is_in_epoch() && validators.is_member(from) &&
      validators.is_member(context.self())) {
    parts_->supervisor.receive(from, std::move(*decoded));
  }
}

void Node::receive_updates(ByteView updates) {
  Context& context = parts_->context;
  const auto decoded = ledger::decode_updates(updates);
  if (decoded) return context.learn(*decoded);
  // Anyone can send these, so they halt nothing and are logged once.
  if (decoded.error().code == ledger::kNeedsUpgrade &&
      !std::exchange(parts_->has_met_later_release, true)) {
    spdlog::error("a peer says that {}", decoded.error().message);
  }
}

void Node::connection_closed(ValidatorId peer) { parts_->supervisor.connection_closed(peer); }

Status Node::status() const { return parts_->status(); }

}  // namespace pledger::validator
