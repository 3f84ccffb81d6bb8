pledger_part(service DEPS pledger_service_api)
