#include "validator/repair/supervisor.h"

#include <spdlog/spdlog.h>

namespace pledger::validator {
namespace {

constexpr Duration kRestartDelay = 500ms;

}  // namespace

Supervisor::Supervisor(Context& context, Feed& feed) : context_(context), feed_(feed) {
  context.threads.loop.post([this] { open(); });
}

Status Supervisor::status() const {
  return replica_ ? replica_->status() : Status{.id = context_.self(), .problem = problem_};
}

// Passing through each thread that writes the disk waits out the last replica's work there.
void Supervisor::open() {
  const auto open_disk = [&context = context_, erase = must_erase_]() -> Result<Storage> {
    if (erase) PLEDGER_TRY(erase_storage(context.disk, context.rules.ledger()));
    return open_storage(context.disk, context.setup, context.verifier);
  };
  const Threads& threads = context_.threads;
  threads.log.run([this, &threads, open_disk] {
    threads.archive.run([this, &threads, open_disk] {
      offload(threads.replay, threads.loop, open_disk, std::bind_front(&Supervisor::opened, this));
    });
  });
}

void Supervisor::opened(Result<Storage> storage) {
  if (!storage) return restart(storage.error());
  must_erase_ = false;
  problem_.reset();
  replica_ = std::make_unique<Replica>(context_, std::move(*storage), feed_, [this](Error error) {
    context_.threads.loop.post([this, error = std::move(error)] { restart(error); });
  });
  spdlog::info("recovering from seal {}", replica_->head().seal.number);
}

void Supervisor::restart(const Error& error) {
  replica_.reset();
  feed_.reset(nullptr, 0);
  must_erase_ |= error.code == kDiverged;
  if (std::exchange(problem_, error.message) != error.message) {
    spdlog::error("{}; {}", error.message,
                  must_erase_ ? "erasing this copy of the ledger to fetch it from peers"
                              : "starting again from the disk");
  }
  context_.metrics.restarts.Increment();
  context_.threads.loop.after(kRestartDelay, [this] { open(); });
}

}  // namespace pledger::validator
