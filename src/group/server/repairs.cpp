#include "group/server/repairs.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"

namespace pledger::group {

// The forwarder answers every call that it takes, with an error if need be.
class Repairs::Channel final : public service::Channel {
 public:
  Channel(Repairs& repairs, service::Repair repair)
      : repairs_(repairs), repair_(std::move(repair)) {}

  void send(net::HttpReply reply) override {
    repairs_.look_later();
    if (reply.status != 200) return;
    if (const Result<> removed = repairs_.file_.remove(repair_); !removed) {
      return repairs_.complain(removed.error());
    }
    spdlog::warn("the group has made the operator's change to its clerks or policy");
  }
  void begin_stream(net::Headers) override {}
  void write(net::SharedBytes) override {}
  void end_stream(bool) override {}
  bool is_open() const override { return true; }

 private:
  Repairs& repairs_;
  const service::Repair repair_;
};

Repairs::Repairs(Loop& loop, RepairFile file, Forwarder& forwarder, Links& links)
    : loop_(loop), file_(std::move(file)), forwarder_(forwarder), links_(links) {
  look_later();
}

void Repairs::look() {
  const auto waiting = file_.load();
  if (!waiting) complain(waiting.error());
  if (!waiting || !*waiting) return look_later();
  if ((*waiting)->is_restore) links_.spread(**waiting);
  forwarder_.take({.method = kRepairMethod, .target = "/", .body = encode(**waiting)},
                  /*may_repeat=*/false, std::make_unique<Channel>(*this, **waiting));
}

void Repairs::look_later() {
  loop_.after(std::chrono::milliseconds(250), [this] { look(); });
}

void Repairs::complain(const Error& error) {
  if (std::exchange(complaint_, error.message) == error.message) return;
  spdlog::error("cannot handle the operator's change: {}", error.message);
}

}  // namespace pledger::group
