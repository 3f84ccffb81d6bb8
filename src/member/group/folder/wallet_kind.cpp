// What the commands do for a group that runs one wallet.
#include "group/folder/source.h"
#include "service/clerks/provenance.h"
#include "service/folder/store_file.h"
#include "wallet/marks.h"

namespace pledger::group {
namespace {

class WalletKind final : public Kind {
 public:
  std::string noun() const override { return "wallet"; }
  unsigned ports() const override { return kPortsOfMember; }

  Result<service::Config> load_config(const std::filesystem::path& file) const override {
    return config::load<service::Config>(file);
  }

  Result<> write_config(const Source&, const service::Config& changed,
                        const std::filesystem::path& folder) const override {
    return write_file(folder / service::kConfigFile, as_bytes(config::to_toml(changed)));
  }

  StoreLayout stores(const Source& source) const override {
    return stores_of_wallet(source.config.data, source.seed);
  }

  const char* login_file() const override { return service::kAdminLoginFile; }

  Result<net::Address> address_for_clients(const Source&, const Seat& seat) const override {
    return seat.address;
  }

  Result<Founding> open_for_forming(const Source& source) const override {
    PLEDGER_TRY(service::check_store_is_there(source.config.data));
    auto storage = service::open_storage(source.config.data, source.seed);
    const auto provenance =
        storage.and_then([](const auto& opened) { return service::Provenance::load(*opened); });
    PLEDGER_TRY(provenance);
    if (provenance->stage != service::Provenance::Stage::current)
      return fail("restored", "this wallet was restored: run it and confirm its clerks first");
    // An image of this machine from before today then finds that it is a restored one.
    const auto found = [main = *storage](const GroupId& group) {
      return wallet::Marks::want(*main).and_then([&] { return found_store(*main, group); });
    };
    return Founding{*storage, found};
  }

  Result<std::shared_ptr<wallet::Storage>> open_main_as_it_is(const Source& source) const override {
    return service::open_store_file(source.config.data, source.seed);
  }

  Result<> mark_as_restored(const Source& source) const override {
    return service::mark_as_backup(source.config.data, source.seed);
  }

  Result<> finish_leaving(const Source& source, const service::Repair& restore) const override {
    return service::reset_administrator(source.config_file, restore);
  }
};

}  // namespace

const Kind& wallets() {
  static const WalletKind kKind;
  return kKind;
}

}  // namespace pledger::group
