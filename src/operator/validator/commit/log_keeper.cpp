#include "validator/commit/log_keeper.h"

#include "base/overloaded.h"

namespace pledger::validator {

LogKeeper::LogKeeper(Context& context, BodyStore& bodies, std::shared_ptr<store::OrderLog> log,
                     const LogContents& contents, store::LogWriter::Done on_synced)
    : context_(context),
      bodies_(bodies),
      base_(contents.saved.base.index),
      updates_(context, contents.saved),
      writer_(context.threads.loop, context.threads.log, std::move(log), std::move(on_synced),
              [&context](Duration took) { context.metrics.observe(Stage::log_sync, took); }) {
  order::Index index = base_;
  for (const order::Entry& entry : contents.saved.entries) {
    std::vector<BodyId> ids = bodies_of(command_of(entry.payload));
    for (const BodyId& id : ids)
      bodies.add({id, contents.bodies.at(id)}, std::nullopt, context.now());
    bodies.name(++index, std::move(ids));
  }
}

void LogKeeper::write(order::Write write) {
  std::vector<LoggedBody> logged;
  bodies_.truncate_from(write.first, context_.now());
  order::Index index = write.first;
  for (const order::Entry& entry : write.entries) {
    std::vector<BodyId> ids = bodies_of(command_of(entry.payload));
    for (const BodyId& id : ids) {
      PLEDGER_CHECK(bodies_.holds(id));  // No entry reaches the disk without its bodies.
      logged.push_back({id, bodies_.find(id)});
    }
    bodies_.name(index++, std::move(ids));
  }
  updates_.follow(write);
  if (write.base) bodies_.drop_through(base_ = write.base->index);
  writer_.write(with_bodies(std::move(write), std::move(logged)));
}

std::vector<CommittedEntry> LogKeeper::to_replay(std::span<const order::Committed> committed) {
  std::vector<CommittedEntry> entries;
  entries.reserve(committed.size());
  for (const auto& [point, payload] : committed) {
    entries.push_back(
        entry_to_replay(point, payload, [&](const BodyId& id) { return bodies_.take(id); }));
  }
  return entries;
}

}  // namespace pledger::validator
