#include "sim/lying/callers.h"

#include "ledger/sample.h"
#include "protocol/envelope.h"
#include "sim/old_format.h"
#include "sim/relay.h"

namespace pledger::sim {

void Callers::call(ValidatorId to, const protocol::Call& call,
                   Callback<ledger::Position> on_commit) {
  if (!validators_.is_up(to)) return;
  ++world_.report[Count::requests];
  const auto sealed = protocol::encrypt_call(
      world_.founding.id, crypto::exchange_key(validators_.secrets(to).envelope), call);
  validators_.node(to).handle(
      {.method = "POST", .target = protocol::call_path(to), .body = sealed.envelope},
      [key = sealed.reply_key,
       on_commit = std::move(on_commit)](const net::HttpReply& http) mutable {
        const auto reply = protocol::open_reply(key, response_of(http).body);
        if (reply && reply->answer == protocol::Answer::judged &&
            reply->receipt.verdict == ledger::Verdict::committed) {
          on_commit(reply->receipt.position);
        }
      });
}

void Callers::submit(ValidatorId to, Callback<ledger::Position> on_commit) {
  const ledger::SealHeader& last = last_read(to);
  if (last.number == 0) return;
  ledger::Statement statement =
      ledger::sample::transaction(++serial_, {last.number, last.root}).statement;
  if (world_.dice.one_in(5)) {
    const uint64_t earlier = world_.dice.one_in(2) ? serial_ - 1 : world_.dice.below(serial_);
    statement.nullifiers = ledger::sample::transaction(earlier, {}).statement.nullifiers;
  }
  const ledger::Transaction transaction = with_proof(world_.founding.id, statement);
  asked_.insert(encode(ledger::Record(transaction)));
  call(to, transaction,
       [this, spent = statement.nullifiers,
        on_commit = std::move(on_commit)](ledger::Position position) mutable {
         ++world_.report[Count::transactions];
         commits_.emplace_back(position, spent);
         on_commit(position);
       });
}

void Callers::submit(ValidatorId to, const ledger::Act& act) {
  call(to, act, [this](ledger::Position) { ++world_.report[Count::acts]; });
}

ledger::Act Callers::sign(const ledger::ValidatorChange& change) {
  const ledger::Script script = script_of(change, ordered_changes_);
  const auto& insert = std::get<ledger::Insert>(script.transcript.back());
  ordered_changes_.apply({{ledger::kSystem, insert.field, insert.item}, insert.value});
  ledger::Act act{{.sequence = ++acts_, .steps = {script}}};
  for (const uint32_t bank : {0, 1}) {
    act.endorsements.push_back(
        endorse(world_.founding.id, act.motion, ledger::sample::governor(bank)));
  }
  asked_.insert(encode(ledger::Record(act)));
  return act;
}

void Callers::read_on(ValidatorId from) {
  Reader& reader = readers_[from];
  if (!validators_.is_up(from) || world_.now() < reader.waits_until) return;
  reader.waits_until = world_.now() + 2s;
  const ledger::SealNumber first = reader.last.number + 1;
  validators_.node(from).handle(
      {.target = protocol::feed_path({first, protocol::kMaxFeedSeals})},
      [=, this](const net::HttpReply& reply) {
        if (last_read(from).number + 1 != first) return;
        readers_[from].waits_until = {};
        if (reply.status != wallet::Response::kOk) return;
        const Bytes body = response_of(reply).body;
        const std::vector<ByteView> files = protocol::split_feed_files(body).value();
        for (const ByteView file : files) {
          const ledger::SealHeader header = ledger::read_header(file).value();
          world_.report.require(
              header.number == last_read(from).number + 1 && read_scan(header, file),
              Promise::serves_certified, "a file in the feed is not its seal's");
          served_.push_back({from, header, world_.now()});
          readers_[from].last = header;
        }
      });
}

}  // namespace pledger::sim
