// A relay gets any request from a member, while validators spoil one kind of their replies. The
// member must get exactly one answer, and scan files or summaries only if they are true.
//
// An input is a line for each field of `Story`, in order, and the body takes the rest.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "relay/relay.h"
#include "relay/test_validators.h"
#include "testing/seeded_random.h"
#include "testing/virtual_loop.h"
#include "testing/virtual_process.h"

namespace pledger::relay {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kValidators = 3;
// More than a relay reads as it starts, so that some are old.
constexpr ledger::SealNumber kSeals = 10;

struct Story {
  std::string method;
  std::string target;
  std::string liars;        // Their ids.
  std::string spoilt_path;  // They spoil the replies to paths that contain this.
  // "replace" puts the last two fields in place of the true ones. "sign" flips bits of the seal's
  // files, which validator 0 then signs. Anything else flips bits of the reply.
  std::string manner;
  std::string status;
  std::string signature;
  std::string body;
};

Story story_in(std::string_view input) {
  constexpr size_t kFields = 8;
  std::vector<std::string> lines =
      absl::StrSplit(std::string(input), absl::MaxSplits('\n', kFields - 1));
  lines.resize(kFields);
  return {lines[0], lines[1], lines[2], lines[3], lines[4], lines[5], lines[6], lines[7]};
}

template <class Text>
void flip(Text& text, std::string_view mask) {
  for (size_t at = 0; at < std::min(text.size(), mask.size()); ++at) text[at] ^= mask[at];
}

Bytes body_of(const net::HttpReply& reply) {
  Bytes body;
  for (const auto& piece : reply.body) body.insert(body.end(), piece->begin(), piece->end());
  return body;
}

const TestValidators& true_feed() {
  static const auto kFeed = [] {
    const testing::SeededRandom random(1);
    auto feed = std::make_unique<TestValidators>(kValidators);
    while (feed->close_seal() < kSeals) {
    }
    return feed;
  }();
  return *kFeed;
}

class Liars final : public Upstream {
 public:
  Liars(Loop& loop, const Story& story) : loop_(loop), story_(story) {}

  void request(const ledger::SharedSet&, ValidatorId to, const net::HttpRequest& request, Duration,
               net::HttpDone done, const net::SharedControl&) override {
    const bool lies = story_.liars.find(std::to_string(to)) != std::string::npos &&
                      request.target.find(story_.spoilt_path) != std::string::npos;
    net::HttpResponse response = lies ? lie(to, request.path()) : answer(to, request.path());
    const Duration delay = response.status == 204 ? 1s : 10ms;
    loop_.after(delay, std::bind_front(std::move(done), std::move(response)));
  }
  void hang_up(ValidatorId) override {}

 private:
  static net::HttpResponse answer(ValidatorId id, std::string_view path,
                                  const std::function<void(ledger::SealFiles&)>& alter = nullptr) {
    const net::HttpReply reply = true_feed().answer(id, path, alter).value_or(net::HttpReply{});
    return {reply.status, reply.headers, body_of(reply)};
  }

  net::HttpResponse lie(ValidatorId id, std::string_view path) const {
    if (story_.manner == "sign") {
      if (id != 0) return answer(id, path);
      return answer(id, path, [this](ledger::SealFiles& files) {
        ledger::SealFiles spoilt = files;
        for (Bytes& file : spoilt) flip(file, story_.body);
        if (ledger::read_header(spoilt.front())) files = std::move(spoilt);
      });
    }
    net::HttpResponse response = answer(id, path);
    if (protocol::parse_updates_path(path))
      response.body = ledger::encode_updates(std::array{ledger::SignedUpdate{}});
    if (!absl::SimpleAtoi(story_.status, &response.status)) response.status = 200;
    if (story_.manner == "replace") {
      response.headers = {{protocol::kFeedSignatureHeader, story_.signature}};
      response.body = to_bytes(as_bytes(story_.body));
      return response;
    }
    for (auto& [name, value] : response.headers) flip(value, story_.signature);
    flip(response.body, story_.body);
    return response;
  }

  Loop& loop_;
  const Story& story_;
};

void check_if_scan_files(std::string_view path, const net::HttpReply& reply, bool has_liars) {
  auto range = protocol::parse_feed_path(path);
  if (!range || range->part != ledger::Part::scan || reply.status != 200) return;
  Bytes body = body_of(reply);
  const protocol::ScanReply given = protocol::read_scan_reply(*range, body).value();
  const uint64_t seals = given.last.number + 1 - range->first;
  PLEDGER_CHECK(seals >= 1 && seals <= range->count);
  range->count = seals;
  // The relay gives whichever certificate it has of these seals. Only a lie may leave it none.
  Bytes truth = body_of(true_feed().answer(0, protocol::feed_path(*range)).value());
  if (range->with_certificate) {
    const ledger::SharedSet founders = ledger::ValidatorSet::of_founders(true_feed().charter);
    PLEDGER_CHECK(given.certificate ? bool(check_past_certificate(*founders, *given.certificate))
                                    : has_liars);
    for (Bytes* whole : {&body, &truth}) {
      const size_t certificate = protocol::split_feed_files(*whole).value().back().size();
      whole->resize(whole->size() - certificate - sizeof(uint32_t));
    }
  }
  PLEDGER_CHECK(body == truth);
}

void play(const Story& story) {
  const ledger::SharedSet founders = ledger::ValidatorSet::of_founders(true_feed().charter);
  const testing::SeededRandom random(1);
  testing::VirtualLoop loop;
  testing::VirtualProcess process(loop);
  Liars liars(process, story);
  // No input holds a quorum's signatures.
  const auto on_new_validators = [](const ledger::SharedSet&) { PLEDGER_CHECK(false); };
  Relay relay({.limits = {200, 192}}, {process, liars, process, liars, liars, on_new_validators},
              founders);
  loop.run_for(400ms);

  const net::HttpRequest request{
      .method = story.method, .target = story.target, .client_name = "member"};
  size_t answers = 0;
  if (!relay.screen(request)) {
    relay.handle(request, {[&](const net::HttpReply& reply) {
                   ++answers;
                   check_if_scan_files(request.path(), reply, !story.liars.empty());
                 }});
    PLEDGER_CHECK(loop.run_until([&] { return answers > 0; }, 20s));
    loop.run_for(100ms);
    PLEDGER_CHECK(answers == 1);
  }
  process.kill();
}

}  // namespace
}  // namespace pledger::relay

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  spdlog::set_level(spdlog::level::off);
  relay::play(relay::story_in(as_text({data, size})));
  return 0;
}
