# The part of the next release that a patch would keep getting wrong: numbers, and the ends of enums.
/^pub const PROTOCOLS/ s/newest: [0-9]+/& + 1/
/^pub const FORMATS/ s/newest: [0-9]+/& + 1/
/^pub const VERSION: u32/ s/;/ + 1;/
/^pub enum ToCoordinator /,/^}/ s/^}/    InventoryWithMemory { inventory: Inventory, memory_bytes: u64 },\n}/
/^pub enum ToRunner /,/^}/ s/^}/    HeartbeatWithTime { heartbeat: Duration, time: u64 },\n}/
