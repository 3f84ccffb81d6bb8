#include "sim/relay_links.h"

#include "fanout/seal_replies.h"
#include "protocol/feed_signature.h"
#include "protocol/pace.h"
#include "protocol/scan_reply.h"

namespace pledger::sim {

net::HttpResponse whole(const net::HttpReply& reply) {
  net::HttpResponse response{reply.status, reply.headers};
  for (const net::SharedBytes& piece : reply.body) {
    response.body.insert(response.body.end(), piece->begin(), piece->end());
  }
  return response;
}

class RelayLinks::Link final : public relay::Upstream {
 public:
  Link(RelayLinks& links, Process& process) : links_(links), process_(process) {}

  void request(const ledger::SharedSet&, ValidatorId to, const net::HttpRequest& request,
               Duration timeout, net::HttpDone done, const net::SharedControl& control) override {
    const Key key{to, ++requests_};
    open_[key] = std::move(done);
    const Deliver deliver = [this, key, &process = process_](Result<net::HttpResponse> outcome) {
      process.post(
          [this, key, outcome = std::move(outcome)]() mutable { finish(key, std::move(outcome)); });
    };
    process_.after(timeout, [this, key] { finish(key, fail("timeout", "no answer in time")); });
    if (control) control->on_cancel = [deliver] { deliver(fail("timeout", "cancelled")); };
    World& world = links_.world_;
    const Duration way = world.distances.between(world.distances.of_process(process_.name()),
                                                 world.distances.of_validator(to));
    const auto travel = [&world, way](Task arrive) {
      way == Duration{} ? arrive() : world.scheduler.after(way, std::move(arrive));
    };
    const Deliver send_back = [=](Result<net::HttpResponse> outcome) {
      travel([deliver, outcome = std::move(outcome)]() mutable { deliver(std::move(outcome)); });
    };
    travel([&links = links_, to, request, send_back] {
      request.method == "POST" ? links.post(to, net::share(request.body), send_back)
                               : links.get(to, request.target, send_back);
    });
  }

  void hang_up(ValidatorId validator) override {
    for (const auto& [key, done] : open_) {
      if (key.first == validator)
        process_.post([this, key = key] { finish(key, fail("closed", "we hung up")); });
    }
  }

 private:
  using Key = std::pair<ValidatorId, uint64_t>;

  void finish(const Key& key, Result<net::HttpResponse> outcome) {
    if (auto open = open_.extract(key)) open.mapped()(std::move(outcome));
  }

  RelayLinks& links_;
  Process& process_;
  uint64_t requests_ = 0;
  std::map<Key, net::HttpDone> open_;
};

std::unique_ptr<relay::Upstream> RelayLinks::connect(Process& process) {
  return std::make_unique<Link>(*this, process);
}

void RelayLinks::replay_any() {
  if (submissions_.empty()) return;
  const auto [to, envelope] = world_.dice.pick(submissions_);
  post(to, envelope, [](const auto&) {});
}

void RelayLinks::on_machine(ValidatorId id, const Deliver& deliver,
                            Callback<validator::Node&> serve) {
  if (id < validators_.size() && validators_.is_up(id)) {
    validators_[id].process->post(
        [this, id, serve = std::move(serve)]() mutable { serve(validators_.node(id)); });
  } else if (!world_.dice.one_in(4)) {
    deliver(fail("unreachable", "nothing listens"));
  }
}

std::optional<Duration> RelayLinks::time_to_know_of_minority(ValidatorId id) {
  const std::optional<Duration> since = validators_.in_minority_since(id);
  if (!since) return std::nullopt;
  return world_.now() - *since;
}

void RelayLinks::post(ValidatorId to, const net::SharedBytes& envelope, const Deliver& deliver) {
  on_machine(to, deliver, [=, this](validator::Node& node) {
    const CallCheck::Arrival call = check_.on_call(to, *envelope);
    if (call.transaction) submissions_.emplace_back(to, envelope);
    node.handle(
        {.method = "POST", .target = protocol::call_path(to), .body = *envelope},
        [=, this, since = validators_.in_minority_since(to),
         in_minority_for = time_to_know_of_minority(to)](const net::HttpReply& reply) {
          net::HttpResponse response = whole(reply);
          if (false_pacer == to) {
            response.headers = {{protocol::kPaceHeader,
                                 protocol::encrypt_pace(call.reply_key, protocol::kSlowestPace)}};
          }
          const bool is_still_cut_off = validators_.in_minority_since(to) == since;
          check_.on_reply(call, response.body, is_still_cut_off ? in_minority_for : std::nullopt);
          deliver(std::move(response));
        });
  });
}

void RelayLinks::get(ValidatorId from, const std::string& path, const Deliver& deliver) {
  on_machine(from, deliver, [=, this](validator::Node& node) {
    node.handle({.target = path}, [=, this](const net::HttpReply& reply) {
      net::HttpResponse response = whole(reply);
      if (liar == from && net::find_header(response.headers, protocol::kFeedSignatureHeader))
        falsify(from, protocol::parse_feed_path(path).value(), response);
      deliver(std::move(response));
    });
  });
}

// Only the last seal changes, so the files still form a chain. Its certificate is left out.
void RelayLinks::falsify(ValidatorId signer, const protocol::FeedRange& range,
                         net::HttpResponse& response) const {
  const std::vector<ByteView> files = protocol::read_scan_reply(range, response.body).value().files;
  ledger::SealFiles last{to_bytes(files.back())};
  ledger::SealHeader header = ledger::read_header(last.front()).value();
  ++header.unix_time_ms;
  ledger::write_header(header, last);
  response.body.resize(files.back().data() - response.body.data());
  response.body.insert(response.body.end(), last.front().begin(), last.front().end());
  if (range.with_certificate) protocol::append_feed_file(response.body, {});
  const crypto::Signer key(validators_.secrets(signer).signer);
  response.headers = {{protocol::kFeedSignatureHeader, protocol::sign_feed(signer, key, header)}};
}

}  // namespace pledger::sim
