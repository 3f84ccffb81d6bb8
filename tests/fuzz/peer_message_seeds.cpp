// Writes a first input for every kind of validators' message into a folder. They are made by the
// build, since saved ones would silently stop decoding whenever a message changed.
#include <fmt/format.h>

#include "base/check.h"
#include "base/files.h"
#include "validator/testing/coded_story.h"

namespace {

using namespace pledger;
using namespace std::chrono_literals;
using validator::Message;

constexpr size_t kMaxSeedBytes = 8 << 10;

// The longest of each kind, which has the most in it to alter.
class Seeds {
 public:
  void offer(ByteView bytes) {
    const Message message = validator::decode_message(bytes).value();
    const auto* inner = std::get_if<order::Message>(&message);
    Bytes& kept = by_kind_[inner != nullptr ? fmt::format("order-{}", inner->body.index())
                                            : fmt::format("kind-{}", message.index())];
    if (bytes.size() > kept.size() && bytes.size() <= kMaxSeedBytes) kept = to_bytes(bytes);
    // So small a cluster uses no couriers, and an empty body cannot be encoded.
    if (const auto* copy = std::get_if<validator::BodyCopy>(&message)) {
      offer(*validator::encode_message(validator::SignedBody{copy->id, copy->body}));
      const validator::Receivers one{{1}, copy->tags};
      offer(*validator::encode_message(validator::Parcel{*copy, one, {{{2}, copy->tags}}}));
    }
  }

  void listen_to(validator::testing::Story& story) {
    story.cluster.set_network([this](auto, auto, ByteView bytes) {
      offer(bytes);
      return 1ms;
    });
  }

  template <class... Kinds>
  void offer_empty_ones(const std::variant<Kinds...>&) {
    (offer_empty(Kinds{}), ...);
  }

  void write(const std::filesystem::path& folder) const {
    std::filesystem::create_directories(folder);
    for (const auto& [kind, bytes] : by_kind_) {
      PLEDGER_CHECK(!bytes.empty() && write_file(folder / kind, bytes).has_value());
    }
  }

 private:
  template <class Kind>
  void offer_empty(const Kind& kind) {
    if constexpr (std::is_constructible_v<order::Body, Kind>) {
      offer(*validator::encode_message(order::Message{.body = kind}));
    } else if constexpr (!std::is_same_v<Kind, validator::BodyCopy> &&
                         !std::is_same_v<Kind, validator::Parcel> &&
                         !std::is_same_v<Kind, validator::SignedBody>) {
      offer(*validator::encode_message(kind));
    }
  }

  std::map<std::string, Bytes> by_kind_;
};

// This cluster has the keys and nonces of the fuzzer's, so its signatures and replies fit there.
void commit_and_change_leader(Seeds& seeds) {
  validator::testing::Story story(3);
  seeds.listen_to(story);
  PLEDGER_CHECK(story.fill_seals(story.follower(), 1));
  story.cluster.kill(story.leader());
  PLEDGER_CHECK(story.settle());
}

void code_history_and_fetch_a_snapshot(Seeds& seeds) {
  validator::testing::CodedStory story;
  PLEDGER_CHECK(story.grow_old());
  seeds.listen_to(story);
  story.wipe(story.follower());
  PLEDGER_CHECK(story.settle_coding());
}

}  // namespace

int main(int argc, char** argv) {
  PLEDGER_CHECK(argc == 2);
  Seeds seeds;
  commit_and_change_leader(seeds);
  code_history_and_fetch_a_snapshot(seeds);
  seeds.offer_empty_ones(Message{});
  seeds.offer_empty_ones(order::Body{});
  seeds.write(argv[1]);
}
