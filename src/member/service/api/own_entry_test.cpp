// Which replies a group's leader may send without confirming that it still leads.
#include "service/api/router.h"
#include "service/testing/story.h"

namespace pledger::service {
namespace {

class OwnEntry : public ::testing::Test, public TestService {
 protected:
  struct Seen {
    unsigned status = 0;
    bool is_to_own_entry = false;
    bool operator==(const Seen&) const = default;
  };

  Seen reply_to(std::string_view line, const json& body = {}) {
    struct Watching final : Channel {
      explicit Watching(Seen& seen) : seen(seen) {}
      void send(net::HttpReply reply) override { seen.status = reply.status; }
      void begin_stream(net::Headers) override {}
      void write(net::SharedBytes) override {}
      void end_stream(bool) override {}
      bool is_open() const override { return true; }
      void expect_reply_to_own_entry() override { seen.is_to_own_entry = true; }
      Seen& seen;
    };
    Seen seen;
    router_.dispatch(context(), request_by("enterer", line, body.is_null() ? "" : body.dump()),
                     std::make_unique<Watching>(seen));
    EXPECT_TRUE(loop.run_until([&] { return seen.status != 0; }, 60s));
    return seen;
  }
  static json draw(const char* ref, const char* amount = "1") {
    return {{"operation", "draw"}, {"ref", ref}, {"amount", amount}};
  }

 private:
  const Router router_{context().plugins};
};

TEST_F(OwnEntry, OnlyTheAnswerToANewRequestIsOne) {
  EXPECT_EQ(reply_to("POST /v1/requests?wait=30", draw("A")), (Seen{200, true}));
  EXPECT_EQ(reply_to("POST /v1/requests?wait=0", draw("B")), (Seen{202, true}));
  EXPECT_EQ(reply_to("POST /v1/requests?wait=30", draw("A")), (Seen{200, false}));
  EXPECT_EQ(reply_to("POST /v1/requests?wait=30", draw("A", "2")), (Seen{409, false}));
  EXPECT_EQ(reply_to("GET /v1/requests?operation=draw&ref=A"), (Seen{200, false}));
}

}  // namespace
}  // namespace pledger::service
