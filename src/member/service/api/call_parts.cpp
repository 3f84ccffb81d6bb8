#include "service/api/call_parts.h"

#include <fmt/format.h>

#include "base/check.h"
#include "service/api/recent_calls.h"

namespace pledger::service {

struct CallParts::Lines {
  Loop& loop;
  Call::Ptr call;
  size_t unanswered = 0;
  std::string unsent{};

  void send() {
    if (!call->is_answered()) call->begin_stream({{"Content-Type", "application/x-ndjson"}});
    call->write(net::share(unsent));
    unsent.clear();
    if (unanswered == 0) call->end_stream();
  }
};

class CallParts::Line final : public Channel {
 public:
  Line(std::shared_ptr<Lines> lines, size_t index) : lines_(std::move(lines)), index_(index) {}

  // The answers that one transaction brings leave together.
  void send(net::HttpReply reply) override {
    if (reply.status >= 400 && net::find_header(lines_->call->request.headers, kInDoubtHeader))
      reply = error_reply(lost_with_its_leader());
    if (lines_->unsent.empty()) lines_->loop.post(std::bind_front(&Lines::send, lines_));
    PLEDGER_CHECK(reply.body.size() == 1 && lines_->unanswered-- > 0);
    const std::string_view body = as_text(*reply.body.front());
    fmt::format_to(std::back_inserter(lines_->unsent),
                   "{{\"index\":{},\"status\":{},\"body\":{}}}\n", index_, reply.status,
                   body.substr(0, body.find('\n')));
  }
  void begin_stream(net::Headers /*headers*/) override {
    halt("a part of a call has a short answer", __FILE__, __LINE__);
  }
  void write(net::SharedBytes /*chunk*/) override {}
  void end_stream(bool /*is_whole*/) override {}
  bool is_open() const override { return lines_->call->is_wanted(); }

 private:
  const std::shared_ptr<Lines> lines_;
  const size_t index_;
};

CallParts::CallParts(Loop& loop, Call::Ptr whole, size_t count)
    : lines_(std::make_shared<Lines>(Lines{loop, std::move(whole), count})) {}

Call::Ptr CallParts::part(size_t index) const {
  const Call& whole = *lines_->call;
  net::HttpRequest head{.method = whole.request.method};
  if (const auto id = net::find_header(whole.request.headers, kCallHeader)) {
    head.headers.emplace_back(kCallHeader, fmt::format("{}/{}", *id, index));
  }
  auto part = std::make_shared<Call>(std::move(head), std::make_unique<Line>(lines_, index));
  part->clerk = whole.clerk;
  part->check_rights_hold = whole.check_rights_hold;
  part->has_fresh_books = whole.has_fresh_books;
  return part;
}

}  // namespace pledger::service
