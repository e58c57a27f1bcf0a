//! Hot files that are damaged while their node runs.

use std::rc::Rc;

use tailwater_storage::Disk;

use super::data_loss::can_damage;
use super::draw_victim;
use crate::cluster::Cluster;
use crate::random::{draw_chance, draw_magnitude, draw_range};
use crate::run_state::count_path;

/// Inverts bits in hot files, or truncates them. The node counts as damaged for the rest of the run.
pub(super) async fn damage_hot_files(cluster: Rc<Cluster>) {
    let machine = draw_victim(&cluster);
    if !can_damage(&cluster, &machine) {
        return;
    }
    let files = machine.get_drive().files.clone();
    for name in files.list_files("hot").unwrap_or_default().iter().filter(|_| draw_chance(0.5)) {
        let path = format!("hot/{name}");
        let Ok(file) = files.open_file(&path) else { continue };
        let Ok(length @ 1..) = file.get_length() else { continue };
        machine.has_damaged_fragments.set(true);
        count_path(super::DAMAGED_FILE_PATH);
        // Each checkpoint's fragments start on a page and are followed by padding.
        let draw_offset = || (length - 1).min((draw_range(0..length) & !4095) + draw_magnitude(0, 1000));
        // An injected disk error only prevents the damage.
        if draw_chance(0.2) {
            file.set_length(draw_offset()).ok();
        } else {
            (0..draw_magnitude(1, 20)).for_each(|_| _ = files.flip_bit(&path, 8 * draw_offset()));
        }
    }
}
