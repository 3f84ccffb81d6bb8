#include "net/mesh.h"

#include <gmock/gmock.h>

#include <future>

#include "net/ports.h"
#include "testing/eventually.h"

namespace pledger::net {
namespace {

using namespace std::chrono_literals;
using testing::eventually;

class Member {
 public:
  explicit Member(const MeshOptions& options) : frames_(options.peers.size()) {
    mesh_ = Mesh::open(
                loop, options,
                {.on_frame = [this](PeerId from,
                                    ByteView frame) { frames_[from].push_back(to_bytes(frame)); },
                 .on_connected = [this](PeerId) { ++connections; },
                 .on_closed = [this](PeerId) { ++closings; },
                 .on_introduction = [this](ByteView told) { introduction_ = to_bytes(told); }})
                .value();
  }

  template <class Question>
  auto ask(Question question) {
    decltype(question()) answer{};
    loop.call([&] { answer = question(); });
    return answer;
  }
  bool reaches(PeerId peer) {
    return ask([&] { return mesh_->is_connected(peer); });
  }
  size_t connections_of(PeerId peer, Lane lane) {
    return ask([&] { return mesh_->connections_of(peer, lane); });
  }
  bool has_lane(PeerId peer, Lane lane) { return connections_of(peer, lane) > 0; }
  bool send(PeerId to, const Bytes& frame, Lane lane = Lane::urgent) {
    return ask([&] { return mesh_->send(to, share(frame), lane); });
  }
  size_t queued_for(PeerId peer) {
    return ask([&] { return mesh_->queued_bytes(peer); });
  }
  std::vector<Bytes> frames_from(PeerId peer) {
    return ask([&] { return frames_[peer]; });
  }

  Bytes introduction() {
    return ask([&] { return introduction_; });
  }
  uint32_t version_for(PeerId peer) {
    return ask([&] { return mesh_->version_for(peer); });
  }
  void set_peers(const std::vector<MeshPeer>& peers) {
    loop.call([&] { mesh_->set_peers(peers, {}); });
  }

  // The loop stands still until the promise is destroyed.
  std::promise<void> pause() {
    std::promise<void> resume;
    loop.post([resumed = resume.get_future()] { resumed.wait(); });
    return resume;
  }

  EventLoop loop{"member"};
  std::atomic<int> connections = 0;
  std::atomic<int> closings = 0;

 private:
  std::vector<std::vector<Bytes>> frames_;
  Bytes introduction_;
  std::unique_ptr<Mesh> mesh_;
};

class MeshTest : public ::testing::Test {
 protected:
  MeshTest() {
    std::vector<Identity> authorities;
    std::vector<MeshPeer> peers;
    for (PeerId id = 0; id < 3; ++id) {
      // Names prove nothing, so give all the same one.
      authorities.push_back(make_authority("validator"));
      peers.push_back(
          {Address{"127.0.0.1", ports.first()}.plus(id), authorities[id].certificate_pem});
    }
    for (PeerId id = 0; id < 3; ++id) {
      options.push_back({.name = "test",
                         .self = id,
                         .peers = peers,
                         .listen = peers[id].address,
                         .identity = issue(authorities[id], {.name = "validator"}).value(),
                         .digest = {1, 2, 3},
                         .silence_limit = 60s});
    }
  }

  // Peers 1 and 2 are sound. Both dial peer 0.
  void expect_only_the_sound_connect(const MeshOptions& unsound) {
    Member one(options[1]);
    Member two(options[2]);
    {
      Member odd(unsound);
      std::this_thread::sleep_for(300ms);
      EXPECT_EQ(odd.connections, 0);
    }
    ASSERT_TRUE(eventually([&] { return one.reaches(2); }));
    EXPECT_EQ(one.connections, 1);
  }

  void make_all_far() {
    for (MeshOptions& one : options) {
      one.lanes_since_version = 1;
      one.lanes_from_round_trip = {};
    }
  }

  ReservedPorts ports = ReservedPorts::reserve(3).value();
  std::vector<MeshOptions> options;
};

TEST_F(MeshTest, FramesOfEverySizeArriveWholeAndInOrderFromTheRightPeer) {
  Member zero(options[0]), one(options[1]), two(options[2]);
  ASSERT_TRUE(eventually([&] { return one.reaches(0) && one.reaches(2); }));
  std::vector<Bytes> sent;
  for (const size_t size :
       {1, 5, 16'379, 16'380, 16'384, 16'385, 7, 300'000, 32'768, 5'000'000, 2}) {
    Bytes& frame = sent.emplace_back(size);
    for (size_t at = 0; at < size; ++at)
      frame[at] = static_cast<uint8_t>(at * 31 + at / 256 + size);
    one.send(0, frame);
    one.send(2, frame);
  }
  EXPECT_TRUE(eventually([&] { return zero.frames_from(1).size() == sent.size(); }));
  EXPECT_TRUE(eventually([&] { return two.frames_from(1).size() == sent.size(); }));
  EXPECT_TRUE(zero.frames_from(1) == sent && two.frames_from(1) == sent);
  EXPECT_THAT(two.frames_from(0), ::testing::IsEmpty());
}

TEST_F(MeshTest, ARestartedPeerIsMissedAndThenReachedAgain) {
  Member one(options[1]);
  for (const PeerId peer : {0, 2, 0, 2}) {
    const int closings = one.closings;
    {
      Member other(options[peer]);
      ASSERT_TRUE(eventually([&] { return one.send(peer, {9}); }));
      ASSERT_TRUE(eventually([&] { return !other.frames_from(1).empty(); }));
    }
    ASSERT_TRUE(eventually([&] { return one.closings == closings + 1; }));
    EXPECT_FALSE(one.send(peer, {9}));
  }
}

TEST_F(MeshTest, APausedPeerCostsBoundedMemory) {
  options[0].max_queue_bytes = 1 << 20;
  Member zero(options[0]), one(options[1]);
  ASSERT_TRUE(eventually([&] { return zero.reaches(1); }));
  size_t taken = 0;
  {
    const auto paused = one.pause();
    for (int count = 0; count < 1000; ++count) taken += zero.send(1, Bytes(100'000)) ? 1 : 0;
    EXPECT_LT(taken, 1000);
    EXPECT_LE(zero.queued_for(1), (1 << 20) + 4);
  }
  EXPECT_TRUE(eventually([&] { return one.frames_from(0).size() == taken; }));
}

TEST_F(MeshTest, AnUrgentFrameToAFarPeerOvertakesAFullLane) {
  make_all_far();
  Member zero(options[0]), one(options[1]);
  for (const Lane lane : {Lane::bulk, Lane::background}) {
    ASSERT_TRUE(eventually([&] { return zero.has_lane(1, lane) && one.has_lane(0, lane); }));
    const size_t before = one.frames_from(0).size();
    size_t taken = 0;
    {
      const auto paused = one.pause();
      while (zero.send(1, Bytes(1 << 20), lane)) ++taken;
      EXPECT_TRUE(zero.send(1, {7}));
    }
    ASSERT_TRUE(eventually([&] { return zero.queued_for(1) == 0; }));
    ASSERT_TRUE(eventually([&] { return one.frames_from(0).size() == before + taken + 1; }));
    EXPECT_EQ(one.frames_from(0).back().size(), 1 << 20);
  }
}

TEST_F(MeshTest, BulkSpillsIntoTheNextConnectionWhenOneIsFull) {
  make_all_far();
  options[1].bulk_connections = 4;
  Member zero(options[0]), one(options[1]);
  ASSERT_TRUE(eventually([&] { return zero.connections_of(1, Lane::bulk) == 4; }));
  {
    const auto paused = one.pause();
    ASSERT_TRUE(zero.send(1, Bytes(15 << 20), Lane::bulk));
    ASSERT_TRUE(zero.send(1, {7}, Lane::bulk));
  }
  ASSERT_TRUE(eventually([&] { return one.frames_from(0).size() == 2; }));
  EXPECT_EQ(one.frames_from(0).front().size(), 1);
}

TEST_F(MeshTest, LanesEndWithTheirPeerAndComeBackWithIt) {
  make_all_far();
  Member one(options[1]);
  int closings = 0;
  for (const PeerId peer : {0, 2, 0, 2}) {
    {
      Member other(options[peer]);
      ASSERT_TRUE(eventually([&] { return one.has_lane(peer, Lane::bulk); }));
      one.send(peer, {9}, Lane::bulk);
      ASSERT_TRUE(eventually([&] { return !other.frames_from(1).empty(); }));
    }
    ASSERT_TRUE(eventually([&] { return !one.reaches(peer); }));
    EXPECT_EQ(one.closings, ++closings);
    EXPECT_EQ(one.connections, closings);
  }
}

TEST_F(MeshTest, APeerOfAVersionWithoutLanesGetsEveryFrameInOrder) {
  make_all_far();
  options[1].version = 2;
  options[1].oldest_version = 1;
  options[1].lanes_since_version = 2;
  Member old(options[0]), upgraded(options[1]);
  ASSERT_TRUE(eventually([&] { return upgraded.send(0, {1}, Lane::background); }));
  upgraded.send(0, {2}, Lane::bulk);
  upgraded.send(0, {3});
  ASSERT_TRUE(eventually([&] { return old.frames_from(1).size() == 3; }));
  EXPECT_EQ(old.frames_from(1), (std::vector<Bytes>{{1}, {2}, {3}}));
  EXPECT_FALSE(upgraded.has_lane(0, Lane::bulk));
}

TEST_F(MeshTest, ASilentPeerIsDroppedAndReachedAgainWhenItWakes) {
  options[0].silence_limit = options[1].silence_limit = 600ms;
  Member zero(options[0]), one(options[1]);
  ASSERT_TRUE(eventually([&] { return zero.reaches(1); }));
  {
    const auto paused = one.pause();
    ASSERT_TRUE(eventually([&] { return zero.closings > 0; }));
  }
  EXPECT_TRUE(eventually([&] { return zero.send(1, {4}) && !one.frames_from(0).empty(); }));
}

TEST_F(MeshTest, AnOversizedFrameEndsTheConnectionUndelivered) {
  options[1].max_frame_bytes = 2000;
  Member zero(options[0]), one(options[1]);
  ASSERT_TRUE(eventually([&] { return zero.send(1, Bytes(2001)); }));
  EXPECT_TRUE(eventually([&] { return one.closings > 0; }));
  EXPECT_THAT(one.frames_from(0), ::testing::IsEmpty());
}

TEST_F(MeshTest, DropsAFrameThatIsTooLargeToSendAndGoesOn) {
  options[0].max_frame_bytes = 2000;
  Member zero(options[0]), one(options[1]);
  ASSERT_TRUE(eventually([&] { return zero.send(1, Bytes(1)); }));
  EXPECT_FALSE(zero.send(1, Bytes(2001)));
  EXPECT_TRUE(zero.send(1, Bytes(2000)));
  EXPECT_TRUE(eventually([&] { return one.frames_from(0).size() == 2; }));
}

TEST_F(MeshTest, RefusesAnotherLedger) {
  options[0].digest = {7};
  expect_only_the_sound_connect(options[0]);
}

TEST_F(MeshTest, RefusesAnotherVersion) {
  options[0].version = 2;
  expect_only_the_sound_connect(options[0]);
}

TEST_F(MeshTest, RefusesACertificateFromAnUnknownRoot) {
  options[0].identity = issue(make_authority("validator"), {.name = "validator"}).value();
  expect_only_the_sound_connect(options[0]);
}

TEST_F(MeshTest, RefusesAPeerThatAnswersAtAnothersAddress) {
  std::swap(options[2].peers[0].address, options[2].peers[1].address);
  Member zero(options[0]);
  Member one(options[1]);
  Member misled(options[2]);
  ASSERT_TRUE(eventually([&] { return zero.reaches(1); }));
  std::this_thread::sleep_for(300ms);
  EXPECT_EQ(misled.connections, 0);
  EXPECT_EQ(zero.connections, 1);
}

TEST_F(MeshTest, TwoReleasesSpeakTheNewestVersionThatBothKnow) {
  options[1].version = options[2].version = 2;
  options[1].oldest_version = options[2].oldest_version = 1;
  Member old(options[0]);
  Member upgraded(options[1]);
  Member also_upgraded(options[2]);
  ASSERT_TRUE(
      eventually([&] { return old.reaches(1) && upgraded.reaches(0) && upgraded.reaches(2); }));
  EXPECT_EQ(old.version_for(1), 1);
  EXPECT_EQ(upgraded.version_for(0), 1);
  EXPECT_EQ(upgraded.version_for(2), 2);
}

TEST_F(MeshTest, ANewcomerIntroducesItselfAndIsAPeerOnlyWhileItIsListed) {
  const std::vector<MeshPeer> all = options[0].peers;
  options[0].peers[2].authority_pem.clear();
  options[2].introduction = Bytes(1 << 20, 7);
  Member old(options[0]);
  Member newcomer(options[2]);
  ASSERT_TRUE(eventually([&] { return old.introduction() == options[2].introduction; }));
  EXPECT_EQ(old.connections + newcomer.connections, 0);

  old.set_peers(all);
  ASSERT_TRUE(eventually([&] { return old.reaches(2) && newcomer.reaches(0); }));
  old.set_peers(options[0].peers);
  EXPECT_TRUE(eventually([&] { return !old.reaches(2) && !newcomer.reaches(0); }));
}

TEST_F(MeshTest, TheListMayGetShorterAndGrowAgain) {
  Member stayer(options[0]);
  Member joiner(options[2]);
  ASSERT_TRUE(eventually([&] { return stayer.reaches(2); }));
  stayer.set_peers({options[0].peers[0], options[0].peers[1]});
  ASSERT_TRUE(eventually([&] { return !stayer.reaches(2) && !joiner.reaches(0); }));
  stayer.set_peers(options[0].peers);
  EXPECT_TRUE(eventually([&] { return stayer.reaches(2); }));
}

TEST_F(MeshTest, AnIdThatGetsAnotherRootLosesItsConnectionAtOnce) {
  const Identity authority = make_authority("validator");
  MeshOptions successor = options[2];
  successor.peers[2].authority_pem = authority.certificate_pem;
  successor.identity = issue(authority, {.name = "validator"}).value();
  Member stayer(options[0]);
  {
    Member former(options[2]);
    ASSERT_TRUE(eventually([&] { return stayer.reaches(2); }));
    stayer.set_peers(successor.peers);
    ASSERT_FALSE(stayer.reaches(2));
    EXPECT_TRUE(eventually([&] { return stayer.closings == 1 && !former.reaches(0); }));
  }
  const Member other(successor);
  EXPECT_TRUE(eventually([&] { return stayer.reaches(2); }));
}

TEST_F(MeshTest, TheEndWithTheLongerIntroductionHearsTheShorter) {
  options[0].peers[2].authority_pem.clear();
  options[0].introduction = {1};
  options[2].introduction = {2, 2};
  const Member stayer(options[0]);
  Member left_out(options[2]);
  EXPECT_TRUE(eventually([&] { return left_out.introduction() == options[0].introduction; }));
}

TEST_F(MeshTest, AMeshThatTakesNoIntroductionsTellsAStrangerNothing) {
  options[0].peers[2].authority_pem.clear();
  options[0].introduction = {1};
  EventLoop loop("private");
  const auto closed = Mesh::open(loop, options[0], {}).value();
  Member stranger(options[2]);
  Member peer(options[1]);
  ASSERT_TRUE(eventually([&] { return peer.reaches(0); }));
  std::this_thread::sleep_for(300ms);
  EXPECT_THAT(stranger.introduction(), ::testing::IsEmpty());
}

TEST_F(MeshTest, SaysWhenItsPortIsTaken) {
  Member zero(options[0]);
  EXPECT_EQ(Mesh::open(zero.loop, options[0], {}).error().code, "cannot_listen");
}

}  // namespace
}  // namespace pledger::net
