pledger_part(net DEPS pledger_base OpenSSL::SSL spdlog::spdlog)
