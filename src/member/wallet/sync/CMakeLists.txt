pledger_part(wallet_sync DEPS pledger_notes pledger_wallet_link pledger_wallet_store
                 spdlog::spdlog TEST_DEPS pledger_wallet_testing pledger_relay)
