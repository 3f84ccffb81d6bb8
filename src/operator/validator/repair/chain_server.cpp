#include "validator/repair/chain_server.h"

namespace pledger::validator {
namespace {

constexpr long kMaxChainsForOnePeer = 3;
// A coded header costs its whole scan file.
constexpr size_t kMaxCodedBytesForChain = 4 << 20;

}  // namespace

ledger::CertifiedChain StoredChain::read(const ChainWanted& wanted) const {
  ledger::CertifiedChain chain;
  ledger::SealNumber last = wanted.last;
  if (wanted.kind != ChainWanted::Kind::headers) {
    auto certificate = certificates->at_or_after(last);
    if (!certificate) certificate = certificates->newest();
    if (!certificate) return chain;
    chain.certificate = std::move(*certificate);
    last = chain.certificate.seal.number;
  }
  chain.headers = archive->headers_back(wanted.first_that_fits(last), last);
  return chain;
}

struct ChainServer::Reply {
  ValidatorId to = 0;
  std::shared_ptr<void> turn;
  ledger::CertifiedChain chain;
  ledger::SealNumber first = 0;  // Of the headers that are still missing.
  ledger::SealNumber last = 0;
  size_t coded_seals = 0;
  size_t coded_bytes = 0;
};

ChainServer::ChainServer(Context& context, const StoredChain& stored, ReadSeals read_coded)
    : context_(context),
      stored_(stored),
      read_coded_(std::move(read_coded)),
      sender_(context),
      seals_(
          context,
          [this](const SealRange& range, Callback<std::vector<ledger::SealFiles>> done) {
            SealReader::read_from(context_, stored_.archive, range, std::move(done));
          },
          sender_),
      turns_(context.id_limit()) {
  for (auto& turn : turns_) turn = std::make_shared<bool>();
}

// After many disks were lost, half of the peers that it asks may have nothing, and must say so.
void ChainServer::serve(ValidatorId from, const SealsWanted& wanted) {
  if (!stored_.archive) return context_.send(from, SealCopies{.first = wanted.first});
  seals_.serve(from, wanted, {});
}

void ChainServer::serve(ValidatorId from, const ChainWanted& wanted) {
  if (!stored_.archive) return context_.send(from, ChainCopy{});
  if (turns_[from].use_count() > kMaxChainsForOnePeer) return;
  offload(
      context_.threads.readers, context_.threads.loop,
      [stored = stored_, wanted] { return stored.read(wanted); },
      [this, from, wanted, turn = turns_[from]](ledger::CertifiedChain chain) {
        const ledger::SealNumber end =
            wanted.kind == ChainWanted::Kind::headers ? wanted.last : chain.certificate.seal.number;
        const ledger::SealNumber last =
            wanted.kind == ChainWanted::Kind::certified ? 0 : end - chain.headers.size();
        add_coded({from, turn, std::move(chain), wanted.first_that_fits(end), last});
      });
}

// Seals are read forwards and their sizes are not known, so it goes back in steps that double.
void ChainServer::add_coded(Reply reply) {
  if (reply.last < reply.first || reply.coded_bytes > kMaxCodedBytesForChain) {
    return context_.send(reply.to, ChainCopy{std::move(reply.chain)});
  }
  const size_t count = std::min(reply.coded_seals, reply.last - reply.first) + 1;
  const SealRange range{reply.last - count + 1, count, ledger::Part::scan,
                        4 * kMaxCodedBytesForChain};
  read_coded_(range, [this, count, reply = std::move(reply)](
                         const std::vector<ledger::SealFiles>& seals) mutable {
    std::vector<ledger::SealHeader> headers;
    for (const ledger::SealFiles& files : seals) {
      const auto header = ledger::read_header(files[index_of(ledger::Part::scan)]);
      if (header) headers.push_back(*header);
      reply.coded_bytes += ledger::size_of(files);
    }
    if (headers.size() < count) return context_.send(reply.to, ChainCopy{std::move(reply.chain)});
    reply.chain.headers.insert(reply.chain.headers.begin(), headers.begin(), headers.end());
    reply.coded_seals += count;
    reply.last -= count;
    add_coded(std::move(reply));
  });
}

}  // namespace pledger::validator
