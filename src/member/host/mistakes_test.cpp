#include "service/testing/story.h"

namespace pledger::service {
namespace {

struct StatusChannel final : Channel {
  explicit StatusChannel(unsigned& status) : status(status) {}
  void send(net::HttpReply reply) override { status = reply.status; }
  void begin_stream(net::Headers /*headers*/) override {}
  void write(net::SharedBytes /*chunk*/) override {}
  void end_stream(bool /*is_whole*/) override {}
  bool is_open() const override { return true; }
  unsigned& status;
};

using Mistakes = Story;

TEST_F(Mistakes, OneInWorkSuchAsReadingAFileFailsOnlyItsCall) {
  const Slots slots(1);
  unsigned status = 0;
  const auto read = [] {
    const std::string answer;
    PLEDGER_CHECK(!answer.empty());
    return answer.size();
  };
  ASSERT_TRUE(context().offload(
      loop, slots,
      std::make_shared<Call>(net::HttpRequest(), std::make_unique<StatusChannel>(status)), read,
      [](size_t) { return Result<>(); }));
  EXPECT_EQ(enter(draw("INV-1", "5")).json()["status"], "committed");
  EXPECT_EQ(status, 500U);
  EXPECT_TRUE(slots.take());
}

}  // namespace
}  // namespace pledger::service
