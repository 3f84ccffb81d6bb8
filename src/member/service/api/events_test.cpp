#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "service/api/events.h"
#include "service/testing/story.h"

namespace pledger::service {
namespace {

class EventStreams : public Story {
 protected:
  std::shared_ptr<const Response> open(const std::string& query = "") {
    return begin(request_by("viewer", "GET /v1/events" + query));
  }

  static std::vector<uint64_t> ids_in(const Response& stream) {
    std::vector<uint64_t> ids;
    for (const std::string& line : std::vector<std::string>(absl::StrSplit(stream.text, "\n"))) {
      if (line.starts_with("id: ")) ids.push_back(std::stoull(line.substr(4)));
    }
    return ids;
  }
};

TEST_F(EventStreams, AClosedStreamLeavesItsPlaceAtOnce) {
  for (size_t each = 0; each < Events::kMaxStreams; ++each) open();
  std::vector<std::shared_ptr<const Response>> streams(Events::kMaxStreams);
  for (auto& stream : streams) stream = open();
  EXPECT_EQ(streams.back()->status, 200);
  EXPECT_EQ(open()->code(), "busy");
}

TEST_F(EventStreams, BacklogsShareOneBudgetAndDoNotHoldUpALiveStream) {
  std::string rows;
  for (int row = 0; row < 1500; ++row) rows += fmt::format("R{},draw,0.01\n", row);
  upload(rows);
  loop.run_for(5s);
  ASSERT_EQ(status_of_draw("R1499"), "committed");
  const auto live = open();
  loop.run_for(5s);
  const std::vector<uint64_t> old = ids_in(*live);
  ASSERT_EQ(old.size(), 1501);

  std::vector<std::shared_ptr<const Response>> streams(100);
  for (size_t each = 0; each < streams.size(); ++each) {
    streams[each] = open(fmt::format("?after={}", old[(streams.size() - each) * 7]));
  }
  enter(draw("new", "1"));
  loop.run_for(500ms);
  EXPECT_EQ(ids_in(*live).size(), old.size() + 1);
  EXPECT_EQ(ids_in(*streams.back()).size(), 0) << "each stream read the history at its own pace";

  loop.run_for(30s);
  const std::vector<uint64_t> all = ids_in(*live);
  for (size_t each = 0; each < streams.size(); ++each) {
    const auto skipped = static_cast<ptrdiff_t>((streams.size() - each) * 7 + 1);
    EXPECT_EQ(ids_in(*streams[each]), std::vector(all.begin() + skipped, all.end()));
  }
}

}  // namespace
}  // namespace pledger::service
